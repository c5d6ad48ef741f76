# 1203. Idle nodes say that they serve though no large write can commit

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. It is what [bug 258](258-serving-while-nothing-commits.md) left.

**How it shows.** The majority needs a node that loses large packets. For the first lease of the stall, and again once no transaction waits, `status` and `/ready` say that all is well.

**Cause.** A node learns of the stall only from its own waiting transactions. Heartbeats are small, and pass.

**Fix.** What they say is now true: large writes do commit, since such a link [trickles](../link-progress.md#trials). Its pieces shrink to 200 bytes if they must, so no limit of size lets heartbeats pass and stops data.
We did not build a readiness that waits for a large packet. Where the data lane carries nothing at all, no view is live, and nobody says that it serves.

**Test.** `a_node_whose_large_writes_failed_does_not_say_that_it_serves_once_it_is_idle` in `crates/sim/tests/weak_spots.rs`, with only its mark removed.

**Cost.** Until a first large packet is lost nobody knows of the fault, and that write [may be refused](1221-wrong-mtu-pauses-again-and-again.md).
