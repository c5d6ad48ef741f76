# 1420. A removal that lacks room goes on if the short member reports late

**Status:** open

**Found by.** A tester of the operator's tools, on real processes.

**How it shows.** Five nodes become three, and one has too little room. The rewrite is refused, and at a later try runs all the same. That node fills its disk, and stops. Nothing is lost.

**Cause.** `room::check` skips members that have not reported, and the root plans once a quorum has. Each try runs that race again.

**Proposed fix,** not tried. Before a rewrite, wait for the room of every member that the leader knows to be up.

**Test.** `a_rewrite_fills_no_disk_of_a_member_that_reports_late` in `crates/sim/tests/log/room.rs` is expected to fail.
