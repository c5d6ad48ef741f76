# 4021. A node that is stopping counts as `up`

**Status:** fixed

**Found by.** A tester of an earlier release, who saw it once.

**How it showed.** `status` called a node `up` 0.2 s after its SIGTERM, and so counted it among those that could still be lost.

**Cause.** A node's state did not ask whether it was stopping.

**Fix.** Such a node is `down`, and `status` says that it is stopping.

**Test.** `bug_4021_a_node_that_is_stopping_counts_as_down` in `crates/harbor/src/http/monitor/tests.rs`.
