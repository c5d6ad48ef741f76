# 878. In a full cluster a `WATCH` loop loses for ever

**Status:** fixed

**Found by.** A tester of histories.

**How it shows.** The cluster is over its limit, rivals overwrite the watched keys, and the loop's block would add data. `EXEC` returns nil hundreds of times in a row, and never `-OOM`.

**Cause,** by reading. The `EXEC` passes in its turn, and its commit is refused. `WatchTransaction::run` drops that error and runs the batch again outside the turn, behind the rivals, where it fails as changed. `TooLarge` and `TimeLimit` are dropped alike.

**Fix.** A turn remembers the limit that ended it while it had an `EXEC`. The block is still tried outside, since the limit may have been the turn's own. If it then finds a key changed, it gets the limit's error, and not nil.

**Elsewhere.** `TooLarge` goes the same way. `TimeLimit` must not: a turn meets it through no fault of its block, as the random runs showed. A write before the `MULTI` was told already.

**Test.** `a_watch_loop_that_adds_data_to_a_full_cluster_is_soon_told_so` in `crates/redis/tests/redis/open_bugs.rs`.

**Cost.** A contended loop whose reads and block are over a limit only together gets that error too.
