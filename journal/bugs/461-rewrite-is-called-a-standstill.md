# 461. The simulator calls it a standstill while the tables cross a tiny window

**Status:** fixed

**Found by.** A random run: seed 1656, at 08b081df. Later changes gave that seed another course.

**How it showed.** "The majority stands still", 10.8 s into the recovery of a view that left two members.

**Cause.** The simulator's fault, as in [bug 254](254-large-record-is-called-a-standstill.md). The seed draws a window of 2,704 bytes, to fit values of 66, so a link carries under 400 kB a second. But its Redis clients had stored 4 MB.
A change of members logs all tables again before it commits anything. The new home took 6.7 s to copy its half. In the next 4 s, some 170 of the 513 epochs were logged, at an even pace. The link had a backlog throughout.

**Fix.** The limit is the same, and time beyond it must still be accounted for twice over. If the members have been changing since the last answer, the tables' whole windows count beside the largest record's.
Idle links earn no time, and nothing changes in a run whose tables are smaller than a window.

**Since then** that allowance is gone again, because [most changes log no tables](../resizing.md). One that still does, through so small a window, fails the check.

**Test.** `no_commit_waits_for_the_tables_to_cross_a_tiny_window_when_a_member_is_removed` in `crates/sim/src/random/trial.rs`.
`tables_explain_no_busy_link` shows that the check can still fail.

**Review.** See [the changed tests](../changed-tests.md).

**Cost.** No run changes. During a change of members, other traffic on a full link can put off the verdict, up to that bound.
