# 227. A recovery never ends beside a minority that loses large packets

**Status:** fixed

**Found by.** A tester, at da685682. It is older than that: 85e815a6 has it too.

**How it showed.** Of seven real nodes with k = 2, the hub, its standby and one more lost packets of over 1,400 bytes, both ways. The four sound nodes committed nothing for the whole fault, against promise 4.
That was so in 8 of 11 runs at da685682, and in 6 of 6 at 85e815a6. Every role on the sound leader, at k = 1, did not help. They served within 2 s once the fault ended. No data was at risk.
With those three cut off wholly, the pause was 0.7 s. With the loss one way only, it was 12 to 14 s.

**Cause.** The faulty nodes' small reports arrived, and put epochs in the tail that only they held. Those were never durable, and their fragments never arrived.
So the fetch timed out three times, and the root asked for a new view, whose plan was the same. Had those nodes been dead, the epochs would have been dropped.

**Fix.** Once a recovery has failed, the next ends its tail before the first epoch that cannot be durable: so many members lack it, and vouch for their disks, that the rest are no write quorum (`log/recovery/reports.rs`).
Any majority that has caught up can supply what is left. The root remembers nothing, and need not know who is faulty. A first recovery and a forced start keep all that they did.

**Test.** `a_recovery_ends_beside_a_minority_that_loses_large_packets` in `crates/sim/tests/sick_nodes.rs` was expected to fail.
The model now takes both kinds of plan, and `a_recovery_can_leave_out_no_more` shows that one member fewer would lose a write.
On real nodes the tester's case served again in 4 of 4 runs, with pauses of up to 18 s.

**Review.** Its author found [bug 236](236-sick-member-ends-long-recoveries.md). A tester then attacked it, and it held: by reading, and in 257 rounds of faults on 3 to 9 nodes, with confirmed writes on as few disks as the quorum allows. No counter shows how often a tail was shortened in those.
The pause that is left is [bug 237](237-pauses-beside-a-sick-minority.md), and the case of a power cut is [bug 246](246-cold-start-beside-a-sick-node.md).

**Cost.** After a failed recovery, one that has a tail waits up to 50 ms more for late reports. A few more transactions may run again.
