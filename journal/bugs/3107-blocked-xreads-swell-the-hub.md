# 3107. A read-only user's blocked `XREAD`s take gigabytes at the hub

**Status:** fixed

**Found by.** A tester of roles and bad input, at 4d2deb90.

**How it showed.** 500 connections each waited for 5,000 missing keys. Nodes reached 2.6 GiB, and the view changed.

**Cause.** A waiter takes about 1 KB at its hub for each key, and only guests' were counted.

**Fix.** A node's blocked commands, pops too, have [room for 64,000 keys](../redis-bounds.md#waiters) beyond 8 each, and read-only users for as many again. One that finds none is not refused. It looks again from time to time.

**Test.** `bug_3107_those_who_find_no_room_to_wait_hold_nothing_and_are_served_all_the_same` in `crates/redis/tests/redis/bounds.rs`.
