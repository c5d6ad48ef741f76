# 224. One node of an older release makes a forced start drop a slow survivor's log

**Status:** fixed

**Found by.** A tester of the fix of [bug 202](202-forced-view-does-not-wait.md).

**How it showed.** Two disks of three were emptied, and one of those nodes ran 86b2857. The third had every write, and was 300 ms slower. `force-start` succeeded, and 0 of 200 keys were left, in 4 runs of 4.

**Cause.** It is the root that waits for the survivors, and the old node was the root.

**Fix.** `force-start` refuses while a member that does not speak format 28 answers, and names it (`crates/admin/src/cluster/coordinator.rs`). It looks again at each poll.
A leader gives such a node no role in a forced view (`views/leader/view_changer.rs`), which also covers the library's `force_start`.

**Test.** `no_start_is_forced_while_an_older_release_answers`, beside the command's rule, and `a_node_of_an_older_release_is_not_made_the_root_of_a_forced_view` in `crates/sim/tests/log/forced.rs`.
Both fail without the fix, and neither runs an old program. In the tester's script, the command now refuses.

**Review.** A tester found that the root of a cluster in format 27 still gave up after 12 s. That went with [bug 225](225-silent-survivor-is-written-off.md).

**Cost.** Old nodes need the new program before a start is forced. An old node that leads is left: [bug 235](235-old-leader-of-a-forced-start.md).
