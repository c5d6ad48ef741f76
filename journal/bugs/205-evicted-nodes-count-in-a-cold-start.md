# 205. In a cold start, `status` and `write-off` count evicted nodes

**Status:** fixed

**Found by.** A tester of the operator's tools, at 9458b94e.

**How it showed.** Two nodes of five were evicted, and the power failed. Two of the three members came back. `status` said that it takes 3 of 5 nodes, and `write-off` of the three that it named pointed to `force-start`.

**Cause.** With no view, the tools took the members from the cluster file, which still lists evicted nodes.

**Fix.** They leave out those that some node's log has seen off (`ClusterPoll::list_nodes`).

**Test.** `evicted_nodes_are_not_counted_in_a_cold_start` in `crates/cli/tests/operate/membership.rs` fails without the fix. The tester's script holds.

**Review.** It held when a tester ran its case.

**Cost.** None.
