# 236. One member whose data links fail ends every long recovery

**Status:** fixed

**Found by.** A developer, looking for siblings of [bug 227](227-recovery-beside-a-sick-minority.md).

**How it showed.** In the simulator, one plain member of seven had dead data links, and its heartbeats passed. A home and its standby died, and the log took 20 s to read back. The sound majority never served again. No data was at risk.

**Cause.** A member that does not hear its hub during a recovery complains of a stall. That ended each view after 3.2 s at most, however well its recovery went.

**Fix.** Once two views have failed, such complaints end no recovery if no needed node has one, and the members without one are a write quorum (`views/leader/view_changer.rs`). A root that gets nowhere says so itself.

**Test.** `one_sick_member_does_not_end_every_long_recovery` in `crates/sim/tests/sick_nodes.rs` fails without the fix.

**Review.** A tester attacked it on real nodes, no more than 15, and it held: the cluster serves after 22 to 33 s.
The tester asked whether a member whose disk hangs counts towards that write quorum. It does only until it reports the hang, after 2.4 s, or twice that if most disks are slow. The leader counts anew at each look, so a view ends that much later at worst. The count decides nothing about what is durable.

**Cost.** The first two views still fail, and may cost a sound hub its roles for a while. A member that only another hub would reach waits until the view is live.
