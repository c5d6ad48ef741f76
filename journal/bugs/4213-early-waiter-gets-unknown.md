# 4213. A waiter that is woken early in a stall gets `Unknown`

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it. It is what the fixes of [1225](1225-waiter-woken-in-a-stall-gets-unknown.md) and [234](234-disks-that-take-four-seconds.md) left.

**How it shows.** Commits stall for over 8 s. A waiter is woken in the first two seconds, by a write that is not yet durable. It writes, and gets `Unknown`, though asleep it would have outlasted the stall. And if all disks suddenly take about as long as the lease, a running node's first writers get `Unknown` too.

**Cause.** A member puts wakings off only once its lease has missed a test. Until a slow write has ended, its disk looks hung.

**Proposed fix,** not tried. Wake a waiter only for a write that is durable. That would add a commit's wait to every blocking pop.

**Test.** `bug_4213_a_waiter_outlasts_a_stall_though_its_item_came_early_in_it` in `crates/sim/tests/open_bugs/older.rs` is expected to fail. It shows the first.
