# 3178. A full cluster refuses an `XADD` that trims

**Status:** fixed

**Found by.** A tester of streams, by reading, and then on real processes.

**How it showed.** Just over the memory limit, `XADD ... MAXLEN 100` got `-OOM`, though it would have removed 900 entries.

**Cause.** A command counts as a removal by its name, and `XADD` is one only sometimes.

**Fix.** It says so when it has trimmed. No cost.

**Test.** `bug_3178_a_full_cluster_takes_an_xadd_that_trims` in `crates/redis/tests/redis/streams_by_both.rs`.
