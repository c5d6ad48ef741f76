# 251. `cluster up` waits for a node that has been removed

**Status:** fixed

**Found by.** A tester.

**How it showed.** `cluster up`, run while a `remove` was under way, twice did not return in 40 s.

**Cause.** It waited for every node that the file listed when it began. A removed node never serves. The file lists one until `remove` ends, and for good if that is interrupted, or the node was evicted.

**Fix.** It asks nodes that serve whom the cluster has removed, waits no longer for those, and names them (`bench/src/launcher/mod.rs`).

**Test.** `up_does_not_wait_for_a_removed_node_that_is_still_in_the_file`, on real processes.

**Review.** It held for a tester in 86 rounds of overlapping commands.

**Cost.** Up to three more requests in each poll. It still starts the process of a removed node that the file lists. `cluster remove` stops that.
