# 156. Where every disk takes about 2.4 s for a write, views keep changing and transactions fail

**Status:** open

**Found by.** A tester of the core, as a lead.

**How it showed.** Nine real nodes whose disks took about 2.2 s a write had 8 view changes, and left requests unanswered for 45 s. In the simulator, with writes of 2.2 to 2.5 s for a minute, 112 of 240 transactions got `Unknown` or `Unavailable`, in 8 views.

**Cause.** A disk counts as hung once a write has been out for 2.4 s ([bug 76](76-hung-disk-keeps-its-role.md)). That spares the view only if most disks do so at the same moment. Near that limit they take turns, so a role holder is often among few.
The new view needs several writes, one after another, which outlasts the clients' 8 s.

**Tried.** With the rule switched off nothing fails. Nor did anything with writes of up to 1.8 s, or with all writes exactly alike, up to 3 s. Three nodes changed views from 2.0 to 2.3 s on.
No fix is built. The leader would have to compare a holder's disk with the others' recent writes, and members tell it only whether theirs hangs now. A longer limit only moves the trouble, and leaves a hung hub in place for longer.

**Test.** `disks_that_are_all_about_as_slow_as_a_hung_one_fail_no_transaction` in `crates/sim/tests/health.rs` is expected to fail. The test after it is the control.

**Review.** None yet.

**Cost.** None.

**Known issue.** While all disks take 2 s or more for each write, views may keep changing, and transactions may get `Unknown` or `Unavailable`. It ends when the disks recover. For disks that are that slow, raise `suspect_after_ms` and `give_up_after_ms`.
