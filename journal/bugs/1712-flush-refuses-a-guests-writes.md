# 1712. A `FLUSHALL` makes a guest's plain writes fail with `OutOfMemory`

**Status:** fixed

**Found by.** A tester of clients, on real processes. It came with the fix of [1201](1201-flushall-is-not-atomic.md).

**How it shows.** Of 1,500 writes of 200 keys, submitted during a flush, 649 fail. No body waits, and there is no memory limit.

**Cause.** Each became a waiter on the flush's marker. Waiters give up their places, so the whole backlog reached the hub, which has room for only so many.

**Fix.** Only one of a node's transactions that are [held up](1715-exit-in-a-flush-drops-open-writes.md) waits at the hub. The others are kept in the node until that is woken (`member/waiting.rs`). If it leaves, or the hub has no room even for it, they look again after 250 ms.

**Options,** by reasoning. If they kept their places and slept, the flush's own steps could find none. If each polled, a large backlog would slow the flush, and the outage would outlast it.

**Test.** `a_guest_s_backlog_in_a_flush_takes_none_of_the_room_of_waiters` and `those_who_are_held_up_go_on_though_the_first_has_left` in `crates/harbor/src/api/flush.rs`.

**Cost.** They count towards the 65,536 at which `submit` blocks.
