# 1573. A contended block that is over the time limit may get nil for ever

**Status:** fixed

**Found by.** A reader of the fix of [878](878-watch-loop-loses-in-a-full-cluster.md).

**How it shows.** A contended `WATCH` loop whose block is over the time limit may get nil for ever, and never the error.

**Cause.** A turn's time limit is not passed on, since a turn can meet it through no fault of its block.

**Fix.** A turn that meets the time limit counts as overrun, and the loop as slow. If its long turns meet the limit too, the `EXEC` [gets an error](../watch.md#long-turns) in place of nil. So a turn that met the limit through no fault of its block costs only a retry.

**Test.** `a_watch_loop_whose_turns_meet_the_time_limit_is_told_so` in `crates/redis/tests/redis/watch_bound.rs`.

**Cost.** None beyond that of [70](70-watch-loops-lose-for-ever.md).
