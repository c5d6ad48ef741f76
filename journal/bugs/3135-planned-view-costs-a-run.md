# 3135. A planned change of view runs a declared body again

**Status:** open

**Found by.** A tester of recorded histories, on real processes.

**How it shows.** A body of 1.5 s declares a key that another client keeps writing. With an order to the feed during each run it had 10 retries, though nothing failed. A flush of another database costs it a run even if nobody else wants the key.

**Cause.** A handover does not wait for the turns that are under way (`node/handover.rs`), and the member gives their keys up with its session. For a flush, `member/steps.rs::outdate_runs` ends every run, whatever its database.

**Proposed fix,** not tried. Have the old view grant no new turn, and end once those under way have. That would pause all writers for up to a time limit. The better way is to carry such turns into the next view, which changes what a handover proves, and so needs the model first.

**Test.** `bug_3135_a_body_keeps_its_declared_keys_through_a_planned_view` in `crates/sim/tests/open_bugs/views.rs` is expected to fail.
