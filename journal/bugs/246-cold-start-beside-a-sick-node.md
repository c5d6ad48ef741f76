# 246. A cold start never ends beside a node that loses large packets

**Status:** fixed

**Found by.** A tester, at 32882645. It is older than that, and is what is left of [bug 227](227-recovery-beside-a-sick-minority.md).

**How it showed.** The hub of five nodes lost the large packets that it sent, and took one `SET` of 20 kB. Then all lost power. The four sound nodes committed nothing until the fault ended, in 5 of 5 runs. No data is at risk.

**Cause.** With k = 1, the hub's report alone puts that epoch in the tail, and only the hub can supply it. The fix of bug 227 leaves an epoch out only on the word of members that vouch for their disks, and after a power cut none does.

**Tried.** No safe rule can leave it out in an odd cluster. The same reports come if the epoch was acknowledged on three disks, of which two were then put back.
[Small segments](../link-progress.md#small-segments) mended a wrong MTU, but not where a proxy joins them again.

**Fix.** The epoch is fetched after all. A link that breaks or falls silent gets a [trial](../link-progress.md#trials), and if no large packet passes, it sends small pieces, one at a time.

**Test.** `a_cold_start_ends_beside_a_node_that_loses_large_packets` in `crates/sim/tests/sick_nodes.rs`, with only its mark removed. The one after it has a proxy that hides the timeout. `crates/sim/tests/paths.rs` tests the rule.
Three older tests needed a fault that no large write gets past, and now use `lose_large_packets_however_cut`. A fourth counts detours, uses that too, and has twice the rounds.

**Cost.** Such a link carries 900 bytes for each round trip. It takes 4 to 15 s to find that out. A path that loses the packets of a TLS handshake carries nothing, and counts as dead.
