# 126. A node that is cut off together with its hub holds its transactions for another lease

**Status:** fixed

**Found by.** A random run.

**How it showed.** In seed 18 of `harbor sim --long-partitions`, a node that was cut off still held a transaction after 15 s.

**Cause.** Its lease had run out, and then it reached its hub again, which was in the minority too. To attach counted as a sign of a working cluster.

**Fix.** It counts only if the node hears a leader, like every other word from a hub.

**Test.** `a_hub_that_is_cut_off_too_renews_no_lease` in `crates/sim/tests/partial_partitions.rs`. Without the fix a transaction is held for 11 s, and not 8.

**Review.** A second reader looked, by reading, for a node that attaches just before it hears a leader, and so keeps a lease that has run out. Such a node goes on testing the cluster, and the next commit renews it. Nothing broke.
A later reader switched the fix off, and saw its test fail.
A tester made six cuts on real nodes. All 60 requests were refused in 8.0 to 8.1 s.

**Cost.** None known.
