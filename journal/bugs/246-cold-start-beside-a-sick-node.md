# 246. A cold start never ends beside a node that loses large packets

**Status:** open

**Found by.** A tester, at 32882645. It is older than that, and is what is left of [bug 227](227-recovery-beside-a-sick-minority.md).

**How it showed.** The hub of five nodes lost the large packets that it sent, and took one `SET` of 20 kB. Then all lost power. The four sound nodes committed nothing until the fault ended, in 5 of 5 runs. No data is at risk.

**Cause.** With k = 1, the hub's report alone puts that epoch in the tail, and only the hub can supply it. The fix of bug 227 leaves an epoch out only on the word of members that vouch for their disks, and after a power cut none does.

**Tried.** No safe rule can leave it out in an odd cluster. The same reports come if the epoch was acknowledged on three disks, of which two were then put back. Only the operator can say that the third is not needed.
Not built: `status` could name the member that does not supply. The same holds without a power cut, if restarted and faulty nodes are together more than a minority.

**Fix, for a wrong MTU.** After a timeout a link sends [small segments](../link-progress.md#small-segments), so the hub can supply its epoch. That does not help where a proxy joins them again.

**Test.** `a_cold_start_ends_beside_a_node_whose_mtu_is_wrong` passes. With a fault that no size of segment gets past, `a_cold_start_ends_beside_a_node_that_loses_large_packets` in `crates/sim/tests/sick_nodes.rs` is expected to fail.

**Review.** The remedy was run on three and on five real nodes. Stopping the faulty node was not enough, but `status` then named it. After `write-off` the others served within a second, with every confirmed write, and without the large one, which was never confirmed. The node later joined again on its old disk.

**Cost.** None.

**Known issue.** After a power cut, a node whose large packets are lost beyond a proxy may keep the cluster from serving until that fault ends, if it alone had stored a large write. `status` then says only that a view has not finished its recovery. Mend the MTU; or stop that node and then run `harbor cluster write-off` for it, since stopping it is not enough.
