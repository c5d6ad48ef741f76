# 88. With one node dead and one restarted, of three, the cluster waits, and names the wrong cause and the wrong cure

**Status:** limit

**Found by.** A reader of the views and the operator's commands, at 86b2857.

**How it showed.** Two of three nodes ran and reached each other. They said "no majority is within reach; mend the network", and named a forced start. The runbook said that service would resume by itself.

**Cause.** The message and the runbook counted only the restarted nodes, where the missing count too. The waiting itself is needed. The missing node may have committed a write with the restarted one alone, whose disk was then put back to an older copy.
That is one lost disk, which the promises allow, and the two who are left cannot tell. The model checker finds just this in `a_cold_start_that_spares_more_loses_a_write_though_recovery_is_strict`.

**Tried.** The wait has no safe fix, as shown above. The message is mended: the nodes now say that a restarted node cannot vouch for its disk, name the missing ones, and advise starting them or a write-off. The runbook says the same.

**Test.** `a_majority_that_waits_after_one_death_and_one_restart_names_the_cure` in `crates/sim/tests/health.rs`. Without the fix it finds the old message. The first reproduction wants service with no operator, so it still reports the wait. So does `a_majority_serves_with_no_operator_after_one_death_and_one_restart`, which is expected to fail.

**Review.** Only read: the argument holds. While the node that still runs was cut off, the other two were a majority, and could change the view and commit. With one of them missing and the other's disk put back, no trace is left. The survivors cannot tell that from a history in which nothing happened.

**Cost.** None known. The cluster still waits for the missing node, or for a write-off.

**Limit,** as [the manual](../../docs/limits.md#when-a-majority-is-up-and-the-cluster-waits) states. If the nodes that are dead or have just restarted are together more than a minority, the cluster waits though a majority is up, since a restarted node cannot vouch for its disk. Start the missing nodes, or write them off.
