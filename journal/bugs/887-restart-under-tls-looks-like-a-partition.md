# 887. Under TLS, a clean restart of one rack of 300 nodes is taken for a partition

**Status:** open

**Found by.** A tester of large clusters under load.

**How it shows.** With 300 nodes on one machine, twelve were stopped and started. Five seconds later commits stalled for 7 to 9 s, and about 25 sound role holders were replaced. Without TLS the longest wait was 1 s.

**Cause.** By reading: the probe before an improved view opens thousands of links at once. `views/prober.rs` reports a link that is still in its handshake as unheard, and the leader takes it for dead. So it needs many nodes to a core.

**Proposed fix.** Pass no verdict on a link during its handshake, and end a live view only after a second probe agrees.

**Test.** None. The simulator has no handshakes, and holding back the links of plain members during a probe cost no hub its role there. Real nodes are needed by the hundred.
