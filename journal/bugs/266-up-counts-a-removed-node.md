# 266. `cluster up` counts a node that has just been removed

**Status:** fixed

**Found by.** A developer, by running a test of [bug 251](251-up-waits-for-a-removed-node.md) again and again.

**How it showed.** `up_does_not_wait_for_a_removed_node_that_is_still_in_the_file` failed in 2 runs of 13 on a fast disk. `up` said "Serving: 3 nodes" of a cluster of two, and gave the addresses of the removed node.

**Cause.** A removed node that has not heard of it says that it serves, until its lease ends. `up` looked for removed nodes only among those that it still waited for.

**Fix.** It looks among all nodes of the file (`bench/src/launcher/mod.rs`). It still asks only three that serve, so for a moment it may be misled if all three have just been removed.

**Test.** `up_does_not_count_a_node_that_has_not_heard_of_its_removal` plays that node's last report back. It failed in each of five runs without the fix. The test of bug 251 is unchanged.

**Review.** A tester ran `up` just after a removal eight times, and the test 159 times. Nothing failed.

**Cost.** None.
