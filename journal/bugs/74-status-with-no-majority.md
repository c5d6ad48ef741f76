# 74. With no majority, `status` and `/ready` say that all is well, and `write-off` does nothing

**Status:** fixed

**Found by.** A reader of the views and the operator's commands, and the outside check of the promises, at 86b2857.

**How it showed.** Five nodes were split 1, 2 and 2, and `status` said "Healthy". With one dead and two restarted, `write-off` said that the cluster served and sent no order, and `force-start` refused.

**Cause.** A member served until its lease ran out, and an idle member's lease does not run. The commands believed any one node that said so.

**Fix.** A node says that it serves only while it hears a leader, or has within the time of an election (1 s in a small cluster). A leader that hears no majority falls silent, and one whose majority has hung disks says so.
The commands also want a majority of members that are admitted, have read their logs and have disks that answer (`ClusterPoll::serves`). `/ready` now fails on a node that is not admitted, or is stopping.

**Test.** `an_idle_node_does_not_say_that_it_serves_without_a_majority` and `no_node_says_that_it_serves_while_most_disks_hang` in `crates/sim/tests/health.rs`. Without the fix both find nodes that serve. `idle_nodes_with_no_majority_are_not_ready_and_a_write_off_starts_them` in `crates/cli/tests/operate/health.rs` does it on real processes. With the old program `/ready` stays 200. The three reproductions no longer show.

**Review.** Broken, and mended: in a cluster of one or two, `/ready` stayed 200 during a shutdown, while the node refused transactions. `a_node_that_is_shutting_down_is_not_ready` in `crates/cli/tests/operate/health.rs` failed before that.

**Cost.** A new message, `TooFewDisks`, in format 28. `/ready` fails during an election that takes longer than that second, though commits may go on.
