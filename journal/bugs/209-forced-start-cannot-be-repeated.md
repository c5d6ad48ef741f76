# 209. A forced start that loses its majority cannot be forced again

**Status:** fixed

**Found by.** A developer, by random forced starts in the simulator.

**How it showed.** A node restarted after a forced start had founded its group, and before that had opened a view. The rest were no majority. They ignored every later order, until they were restarted too.

**Cause.** A node that had joined a forced group took the order as carried out, however long it had no leader.

**Fix.** It heeds the order. An election still gets its chance first. Those that took part in the first try count as just heard, and so are waited for as in [bug 203](203-abandoned-forced-start.md).

**Test.** `a_forced_start_that_loses_its_majority_can_be_forced_again` in `crates/core/src/views/tests/cold_start.rs` fails without the fix. The next test there guards the wait. Of 1,500 forced starts with slow links and a pause, restart or cut, 31 stuck before the fix. Now none does, and none loses data.

**Review.** It held when a tester ran its case. A survivor that runs an older release still sticks.

**Cost.** None.
