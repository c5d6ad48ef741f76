# 208. A restarted node whose reads hang holds its clients without bound

**Status:** fixed

**Found by.** A tester of the core, at 9458b94e.

**How it showed.** A member restarted, and its reads hung during the audit of its log. An `INCR` there had no answer in 60 s, and `status` said that this would end by itself. A node whose reads hung during the load hid that too.

**Cause.** Of all reads, only those [for a recovery](155-hung-read-stalls-recovery.md) were timed.

**Fix.** One clock times every read of the log that the node waits for: for the load, the audit or a recovery (`log/server.rs`). The load now reads in pieces like the others, so that a slow disk does not pass for a hung one.
Two kinds of read are still not timed. Nobody waits for the scrub. And a node that has not read Raft's files answers nobody, so it counts as down anyway.

**Test.** `a_node_whose_reads_hang_during_the_audit_says_so_and_lets_its_clients_go` and `a_node_whose_reads_hang_during_the_load_says_so_and_lets_its_clients_go` in `crates/sim/tests/health.rs` fail without the fix. `a_disk_that_reads_slowly_does_not_count_as_hung_at_a_start` guards the other side.
On real nodes the client now gets `TRYAGAIN` after 10 s, and `status` names the disk.

**Review.** A tester ran about 50 rounds of faults on 3, 5 and 9 real nodes, for bugs 207 and 208 together. The fix held, and all 3,259 confirmed writes were read back byte for byte.
But it brought [bug 222](222-not-serving-while-it-commits.md).

**Cost.** The load takes eight reads in place of one for each segment that it reads whole, usually two. So a cold start at 1 s a read takes 38 s, against 17. No format changes.
