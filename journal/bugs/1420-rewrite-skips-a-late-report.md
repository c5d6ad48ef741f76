# 1420. A removal that lacks room goes on if the short member reports late

**Status:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it shows.** Five nodes become three, and one has too little room. The rewrite is refused, and at a later try runs all the same. That node fills its disk, and stops. Nothing is lost.

**Cause.** `room::check` skips members that have not reported, and the root plans once a quorum has. Each try runs that race again.

**Fix.** The root waits a timeout for every member's report before it plans a rewrite. That only spares a member the loss of the copy. The rule is the hubs': they send none of a rewrite to a member that has not reported the room for all of it (`log/fanout/room.rs`). Such a member joins in once the view is live, as one that has lagged does.
`harbor cluster remove --cancel` takes back a removal that waits, and `status` says so.

**Test.** `a_rewrite_fills_no_disk_of_a_member_that_reports_late`, `a_rewrite_leaves_out_a_member_that_comes_very_late_and_lacks_room` and `a_removal_that_waits_for_room_can_be_taken_back` in `crates/sim/tests/log/room.rs`.

**Cost.** A rewrite beside a member that is down pauses commits for 0.4 s more.
