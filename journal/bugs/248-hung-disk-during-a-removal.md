# 248. One disk that hangs during a `remove` stops a sound majority

**Status:** fixed

**Found by.** A tester of the operator's tools, at 32882645.

**How it showed.** One node of three was being removed. The disk of one that stays hung while the smaller view recovered. The other two were sound, and still members, but served nothing, in 6 rounds of 14. No data was at risk.

**Cause.** That view needed the hung disk, and nothing ended it: its node had reported, and held no role that was needed. A change of members interrupted a recovery only for a smaller membership.

**Fix.** The leader also goes back to the old members if the view has no recovery point, one of its disks hangs, and its majority cannot work (`views/leader/view_changer.rs`). Who may vote, coordinate or count is unchanged.

**Test.** `a_removal_is_put_off_if_a_disk_that_its_view_needs_hangs_in_the_recovery` in `crates/sim/tests/health.rs` fails without the fix.

**Review.** A tester ran 28 rounds. The cluster went back to the old members in about 3 s, but for 5 rounds in which the change had taken effect.

**Cost.** None. Before format 28 no node tells the leader that its disk hangs, so there it must still be stopped. Once the recovery point is committed, the new members must have a majority by themselves.
