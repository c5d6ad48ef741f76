# 878. In a full cluster a `WATCH` loop loses for ever

**Status:** open

**Found by.** A tester of histories.

**How it shows.** The cluster is over its limit, rivals overwrite the watched keys, and the loop's block would add data. `EXEC` returns nil hundreds of times in a row, and never `-OOM`.

**Cause,** by reading. The `EXEC` passes in its turn, and its commit is refused. `WatchTransaction::run` drops that error and runs the batch again outside the turn, behind the rivals, where it fails as changed. `TooLarge` and `TimeLimit` are dropped alike.

**Proposed fix,** not tried. Pass the refusal on if the batch's own writes caused it, or run the batch again while its keys are held.

**Test.** `a_watch_loop_that_adds_data_to_a_full_cluster_is_soon_told_so` in `crates/redis/tests/redis/open_bugs.rs`.
