# 147. An emptied node that is started twice does not count as a lost disk

**Status:** fixed

**Found by.** A tester of the operator's tools, by reading.

**How it showed.** Only in a story that was written for it. A member had not reported in time for the last recovery point. It was emptied, started, and lost power before a hub had answered it. Two more disks of the five were emptied.
The cluster should have refused. It served, without an acknowledged write. This takes more than f lost disks.

**Cause.** A member that died while joining has no log, and has lost none. The log server took any disk for such a one, if it had files and the recovery point listed its node as `unheard`.
But a node stays on that list while it stores epochs, until the next recovery point. And an emptied disk has Raft's files a moment after its start.

**Fix.** Raft's log knows whether a disk is a node's first: the process that first saves it there is the node's first, or the node is not yet placed in any view (`ClusterState::is_new`).
The disk records that in the same write, and forgets it once the node has caught up. Only such a disk is excused.

**Test.** `a_member_that_never_reported_counts_as_a_lost_disk_though_it_is_started_twice` in `crates/sim/tests/log/recovery.rs`. Without the fix the write is gone.
[A model of the marks](../cold-start.md#how-we-know) holds with this rule, and finds this bug and [the next](148-new-member-counts-as-lost.md) without it.

**Review.** A tester ran 22 times with three disks of five emptied, one of them started twice. All refused. That is weak evidence, since it was not confirmed that the member was `unheard`.

**Cost.** The byte after the saved Raft log has a third value, in any format. Older builds ignore it, by reading. A node that died while joining under an older build has no such record, so it counts as a lost disk until it has caught up.
