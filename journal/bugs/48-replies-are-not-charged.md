# 48. Replies that need no transaction, and half-read ones, are not charged

**Status:** fixed

**Found by.** A reader of access control and input, at 86b2857.

**How it showed.** Half a megabyte of `COMMAND`s made a node take 4.4 GB. Clients that left the end of a large reply unread made it hold 2.7 GB.

**Cause.** A pipeline held 2,048 ready replies, whatever they weighed. A socket's buffer was charged by its length, and kept its capacity until it was empty.

**Fix.** A pipeline is flushed once its ready replies weigh 128 KiB. A buffer is charged for its capacity, and shrinks as it drains.

**Test.** `replies_that_need_no_transaction_do_not_pile_up` in `crates/redis/src/session/tests.rs`, and `a_reply_that_is_partly_read_is_charged_for_all_its_buffer` in `crates/redis/src/server/tests.rs`.
Both failed without the fix. Neither reproduction shows now.

**Review.** By reading, the fix of bug 52 let the reply of a `KEYS` or `SCAN` wait for room with nothing charged for it: up to 64 MiB on each connection.
It now counts against the budget of transactions, and starts over if that has no room. `a_list_of_keys_is_charged_for_until_there_is_room_for_it` in `crates/redis/src/session/tests.rs` failed before.
A third reader read the repair, and found nothing: earlier replies are written first, and a walk starts over once at most.

**Cost.** A buffer that drains is copied now and then, and the node's buffers count as full sooner.
