# 252. A forced start that has failed drops the later writes of nodes that turn up

**Status:** fixed

**Found by.** A tester of the fix of [bug 225](225-silent-survivor-is-written-off.md).

**How it showed.** Three stale nodes of seven were forced to start. One died, and the command failed. The other four turned up with every write. A second `force-start` said that it would do without the dead node only.
It reported success with 0 of 200 keys, in 6 runs of 6.

**Cause.** The first founding is durable, and its Raft log outranks the latecomers'. They took it in place of their own, which alone told of the later views. So what they had stored in those was dropped.

**Fix.** A node takes no log of a forced start that has not opened, if its own has a later recovery point (`views/joining.rs`). It still answers, so the start waits until it is stopped. `status` says so, and `force-start` refuses.
Both say how to keep the writes, and how to give them up. A `force-start` that fails says that its order may still be carried out, and the next names those that it may still remove.
A node only refuses more than it did, so the model checker is unchanged.

**Test.** `a_forced_start_that_has_failed_does_not_go_on_over_the_later_writes_of_a_latecomer` in `crates/sim/tests/log/forced.rs` fails without the fix. In the tester's scripts the command now refuses.
`nor_if_an_earlier_command_would_drop_a_log_that_it_counts_on`, beside the command's rule, fails without this refusal. It tests the rule, and not that the command calls it.

**Review.** A tester attacked it. It held while the dead survivor returned, the leader restarted or the power failed. There were three finds:
1. The advice offered to empty the disks of the failed start. With k > 1 that left 1 of 200 older keys. It now says to put copies back.
2. If the start failed in its last round trip, its recovery point was in the log, and the latecomer no longer seemed ahead. 0 of 200 keys were left.
3. After the start was undone, its dead node came back on its disk, and outranked the others in the next cold start. Every write since was lost. The advice now says to erase such a disk.

For 2 and 3, a node also refuses a log with no live view whose last recovery was forced past its own (`ClusterState::is_forced_past`).
`a_latecomer_keeps_out_however_late_the_first_forced_start_has_failed` and `the_dead_node_of_a_forced_start_that_was_undone_costs_no_write` fail without it.

A tester attacked that change, and found a regression. After a forced start that had served, one disk from before it stopped a cold start of 3 or 5 nodes, even a disk with no later writes.
The stop lost no data, but the advice to put disks back did: it left 0 of the 100 keys written since the start. The cluster served if that disk was erased, if one more view had opened, or with 4 nodes.
The advice now begins with the cure, which is to write that node off and erase its disk. A tester of the new words found bugs [257](257-old-disk-outranks-a-forced-start.md) and [263](263-write-off-goes-to-a-node-that-keeps-out.md). The stop is still open.

**Cost.** Such a latecomer holds up the start until the operator acts. A node that missed a forced start that succeeded, and was not erased, may keep out until a view is live. So may one whose disk is put back from before that start.
A cold start waits for such a node, so the whole cluster stays stopped until it is written off or erased. Before the change for 2 and 3, it served. What is left is in [bug 235](235-old-leader-of-a-forced-start.md).
