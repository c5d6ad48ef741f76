# 155. One disk whose reads hang can stall every recovery

**Status:** fixed

**Found by.** A tester of the core, as a lead.

**How it showed.** In the simulator, a hub of five nodes died with an epoch that it had sent to one member, whose reads of the log then hung. Three sound nodes were up. After 55 s view 19 had not finished its recovery, and the client got `Unavailable`.

**Cause.** The root carries every epoch that k members report, since it may have been durable. If it cannot fetch one, it asks for a new view and fresh reports, and the member reported the epoch again. A disk was judged only by its writes.

**Fix.** A member remembers, from view to view, that its disk has not answered a recovery's read. It then reports three timeouts late, so the root plans without it if the other reports are enough.
That is safe, for it is only a delay: if the epoch was durable, k of those others have it. The root waits for role holders, so such a read also makes a disk count as hung, as a write does ([bug 76](76-hung-disk-keeps-its-role.md)). Any read that ends sets that clock back.

**Test.** `a_recovery_goes_on_without_an_uncertain_epoch_whose_holder_cannot_read_it` in `crates/sim/tests/health.rs`. It failed without the fix.

**Review.** A tester ran 19 failovers with slow or hung reads on real nodes. None lost a write. With hung reads on one or two nodes, service resumed within 4.1 s.

**Cost.** Such a failover takes about 3 s, and one more view. A role holder whose disk reads nothing for 2.4 s during a recovery or a rebuild now loses its role. If the root needs the late report, it waits 1.2 s. No format has changed.
