# 178. The tools believe the view of a node that has missed an `add`

**Status:** fixed

**Found by.** A tester of the fixes for the operator's tools, at 25aef0bf.

**How it showed.** One node of three was paused while four were added. After a power cut for the others, `status` called the four "evicted or removed", `write-off` refused a minority, and `force-start` went to the stale node, which served old data as "Healthy".

**Cause.** A node that has restarted reports no view, so the stale node's was the newest.

**Fix.** The poll drops a view, and goes by the file, if the file has a member that is neither in it nor removed, unless most of the view follows a leader (`ClusterPoll::is_outgrown`). `status` says "removed" only if the view serves or a log says so. The choice of the node is [bug 179](179-forced-by-a-cut-off-node.md).

**Test.** `a_view_from_before_the_cluster_grew_is_not_believed` in `crates/cli/tests/operate/membership.rs`, which fails without the fix. The tester's script holds in both forms.

**Review.** A tester ran both forms of the first script, and four starts with evicted nodes still in the file. All kept the newest data. Only read: it needs a file that calls the new nodes members. With one from before the `add`, the tools cannot know of them.

**Cost.** While it has no leader, a cluster whose file lists a node that it has never heard of shows no roles.
