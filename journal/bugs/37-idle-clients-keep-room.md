# 37. Idle blocking pops, or idle watchers, keep all room for replies

**Status:** fixed

**Found by.** A reader of the Redis layer, and a reader of access control and input, at 86b2857.

**How it showed.** After a short burst, every reply over 256 KiB waited for ever on an idle node.

**Cause.** A pop that had waited for room, and then found its item gone, slept with 100 MiB. And the batch that ended a `WATCH` turn stayed in the turn's mailbox, with its room.

**Fix.** A pop gives its room back when it goes to sleep. A batch leaves the mailbox when it is answered, or its turn ends.

**Test.** `a_pop_that_waited_for_room_gives_it_back_when_it_waits_for_an_item` and `a_write_that_ends_a_turn_gives_back_the_room_for_its_reply` in `crates/redis/src/session/tests.rs`.
Without the fix the room never comes back. None of the three reproductions shows now.

**Review.** Read: each way in which a pop sleeps, or a turn ends, with room in hand. Nothing was found.
Later run: 40 pops of four kinds, and 20 idle watchers, beside scripts that took all the room. A reply of 20 MB then came at once.

**Cost.** A pop may have to wait for room again each time that it is woken.
