# 859. A stored `remove` is carried out onto an emptied member, and the cluster never serves again

**Status:** fixed

**Found by.** A tester of changes of members, on real processes. A second tester showed it with no further fault.

**How it showed.** Node 1 of three died as node 2 was to be removed, so the order waited. Node 1 came back empty, with the leave of `status`, and node 2 was removed at once.
The next change of view refused for good: "1 of 2 disks are empty". Five that became four with two emptied disks did the same, at a view that the leader began by itself.

**Cause.** The removal lowered f below the number of emptied members. Only a checkpoint clears that mark, and it needs a live view. The one check was the command's, made once, before the order.

**Fix.** The root checks as the change takes effect. If more than the new f report an emptied disk, or do not report, it logs the whole state afresh (`log/recovery/rewrite.rs`).
The new log is then on a write quorum, whose disks lack nothing of it. The model of old epochs has the rule, and fails without it.

A check by the leader alone would not do: after a power cut nobody has caught up, and a disk may be emptied after the check. But in a live view the leader does wait for a majority of the next members to catch up, which saves the pause.

| Elsewhere | Verdict |
|---|---|
| `Admin::remove_nodes` and eviction store the same order | The same check covers them |
| `can_empty` goes by an f that is about to fall | Safe now: the removal waits for a majority of those who stay, and then rewrites if it must |
| `status` did not show a stored order, and a second `remove` left a cluster of one | `status` shows it, and `remove` counts it when it asks who would stay |

**Test.** `a_stored_removal_leaves_no_more_emptied_members_than_the_rest_can_bear` in `crates/sim/tests/log/resizing.rs`, and `RECOVERS` in `crates/core/tests/model/spans.rs`.

**Cost.** Such a removal waits until the members have caught up, or pauses commits for a rewrite.
