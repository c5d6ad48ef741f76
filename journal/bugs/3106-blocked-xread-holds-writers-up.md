# 3106. A read-only user's blocked `XREAD` makes every write to its stream wait

**Status:** fixed

**Found by.** A tester of roles and bad input, at 4d2deb90.

**How it showed.** One `XREAD BLOCK 0` named a stream 900,000 times. Each `XADD` then took over a second.

**Cause.** Each write woke the reader into a turn on the key, and the next write waited for its body. Nothing paid for that.

**Fix.** A read-only user's blocked command [pays for each run that finds nothing](../redis-bounds.md#waiters), by the size of its request. If it cannot, it leaves the hub, and looks again by snapshot when its turn has come. One with up to 8 keys pays nothing.

**Test.** `bug_3106_a_reader_that_is_long_to_run_is_not_woken_into_a_turn` in `crates/redis/tests/redis/bounds.rs`.
