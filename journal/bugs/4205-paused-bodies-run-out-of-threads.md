# 4205. Rust bodies lose runs, or stop their node, for want of threads

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it.

**How it shows.**
- Beyond 72 bodies that wait for undeclared keys, others give their runs up, up to three times each, with no rival at all. In the simulator that struck 428 of a burst of 500. The bound was [4,096 once](../backlogs.md), and the manual no longer says how many runs it may cost.
- A body that never returns keeps its thread. With 288 of those a node runs no body, and fails `/health`.
- Thousands of paused bodies that wait for each other can hang.

**Cause.** A paused Rust body keeps its thread, so that thread-locals stay sound, and no thread can be stopped from outside.

**Proposed fix,** not tried. Let a body that has declared some keys wait for its permit before it begins, once its like have been seen to discover more. For stuck threads we know of nothing but a new process.

**Test.** `bug_4205_bodies_that_meet_no_rival_lose_no_run_for_want_of_threads` in `crates/sim/tests/open_bugs/older.rs` is expected to fail. It shows the first.
