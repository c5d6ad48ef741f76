# 227. A recovery never ends beside a minority that loses large packets

**Status:** open

**Found by.** A tester, at da685682. It is older than that: 85e815a6 has it too.

**How it showed.** Of seven real nodes with k = 2, the hub, its standby and one more lost packets of over 1,400 bytes, both ways. The four sound nodes committed nothing for the whole fault, against promise 4.
That was so in 8 of 11 runs at da685682, and in 6 of 6 at 85e815a6. Every role on the sound leader, at k = 1, did not help. They served within 2 s once the fault ended. No data was at risk.
With those three cut off wholly, the pause was 0.7 s. With the loss one way only, it was 12 to 14 s.

**Cause.** Known in part. In each view the root's source falls silent, and it begins to rebuild. A fetch times out three times (`ATTEMPTS` in `log/recovery/fetcher.rs`), and it complains of a stall. The next view does the same, since nothing is remembered of who could not supply.
Not confirmed: the faulty nodes' small reports arrive, and put an epoch in the plan that was never durable. Their fragments never arrive. Were they dead, that epoch would be dropped.

**Tried.** Nothing yet. The tester's idea: after such a stall, plan without the reports of members that supplied nothing, if the rest are enough.

**Test.** `a_recovery_ends_beside_a_minority_that_loses_large_packets` in `crates/sim/tests/sick_nodes.rs` is expected to fail. It ends as the real runs did: 20 views, and the last, on the leader at k = 1, has not finished its recovery.
It depends on timing. Most loads that we tried in the simulator served again, and all did whose clients went on with large writes.

**Review.** None, as there is no fix.

**Cost.** None.

**Known issue.** If several nodes, such as three of seven with the hub among them, lose large packets both ways while their heartbeats pass, a recovery may never end. The sound majority then commits nothing until the fault ends. Stop the faulty nodes, or mend the MTU.
