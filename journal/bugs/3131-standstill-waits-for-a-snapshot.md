# 3131. While all snapshots are in use, one standstill stops every write

**Status:** open

**Found by.** A tester of recorded histories, on real processes.

**How it shows.** A program reads 16 snapshots slowly, or a guest the 8 that its user may have. A body of 1.7 s whose keys keep expiring comes to its standstill. All other writers waited 41 s, until the snapshots were closed. In a guest, the body then failed with `TimeLimit`.

**Cause.** `member/standstill.rs::begin_standstill` stops the writers first, and then asks the homes for a count. That is a walk, and queues for one of the cell's 16 places (`log/scan/hub.rs`). The hush is renewed meanwhile, with no bound.

**Proposed fix,** not tried. Let a count take no place, since it ends in one pass. And let the hush lapse while the count is late, which [4115](4115-standstill-waits-for-a-rebuild.md) needs too.

**Test.** `bug_3131_a_standstill_does_not_wait_for_open_snapshots` in `crates/sim/tests/open_bugs/standstills.rs` is expected to fail.
