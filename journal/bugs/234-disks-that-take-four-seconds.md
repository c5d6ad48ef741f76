# 234. A cold start never ends if every disk takes over 4 s for a write

**Status:** fixed

**Found by.** A developer. [Bug 216](216-slow-disks-block-a-cold-start.md) had left it.

**How it showed.** In the simulator, 2, 3 and 9 nodes whose disks took 4.2, 5 or 7 s for each operation did not serve in 15 minutes after a power cut. At 3.9 s they served after 2 to 8 minutes.
A running cluster keeps its view on such disks, but [some transactions get `Unknown`](156-slow-disks-end-views.md). No data is at risk.
One slow disk can be enough in an odd cluster, as a tester saw. With 3 or 5 simulated nodes and one disk at 2.5 to 3.5 s, 24 of 36 cold starts took 22 to 95 s, and the other 12, all at 3 s or more, did not end in 15 minutes.

**Cause.** Traced in the simulator. Several timeouts wait for a disk, and none allowed for a slow one:
- After a power cut every disk is behind, so only a bare majority votes, and the slow disk may be among them. Its vote came after the next campaign, or after the next roll call.
- A founding began anew the 20 s after which a slow node no longer keeps out ([bug 216](216-slow-disks-block-a-cold-start.md)). Other coordinators took their turns in the middle of a roll call.
- A leader gave up after 4 s for a write, and every node said at each write that its disk hung.
- A recovery's fetch gave up after 2.4 s, while its first read still waited behind a write.
- A commit takes two writes, which outlasted the lease.

**Tried.** Doubling two of the limits for each minute without service mended one case and broke another. Calling a steadily slow disk sound, without the longer fetches, made it worse: views then ended one after another.

**Fix.** Timeouts go by how long writes are known to take. A node measures its own (the quicker of the last two), and a roll call tells every founder of the slowest. Under 1.2 s that counts as nothing.
Each timeout adds as many such writes as it waits for (`views/context.rs`). A disk hangs only if one operation takes twice its usual time too. A hub whose slow disk keeps writing renews its members' leases, as one with busy links does, and only while they hear a leader.
Only times have changed: who may vote, coordinate or count is as the model has it.

**Test.** `a_cold_start_goes_on_though_every_write_takes_over_four_seconds` and `an_odd_cluster_starts_beside_one_disk_that_hangs_at_every_write` in `crates/sim/tests/health.rs`, with only their marks removed. `crates/sim/tests/slow_disks.rs` has 1 to 9 nodes at 2.5 to 15 s a write.

**Cost.** Such a start takes about 20 writes. A slow disk that then hangs is noticed later, and it writes Raft's file again after every eight writes' time, to see whether it has recovered.
If a running cluster's writes suddenly take about as long as the lease, the first few transactions still get `UNKNOWN`: until writes have ended, the disks look hung. No write is believed to take over a minute.

**A regression, mended.** Seeds 280, 332 and 388 of the runs with hung disks failed. The log's writes waited behind reads that hung, at a steady pace, so the node took its disk for slow and went on counting. That pace now counts only if the disk has not lately taken a write of Raft's log quickly.
