# 1901. A disk from a later view of another history is admitted

**Status:** fixed

**Found by.** A tester of the core, on real processes at 56840c1c. A tester of the operator's tools found it too, with a rehearsal's disk. 370d2925 has it.

**How it showed.** The node was `up` at once, though it held none of the log. The next failover stopped the cluster. Or, with one further fault at a time, each under "Healthy", 85 of 100 keys were lost.

**Cause.** A node stopped only for marks of a view that the history had passed by, and not for those of a later one. It then believed its own progress.

**Fix.** In a live view it stops for those too (`Witness::is_apart`).

**Test.** `a_disk_that_is_too_far_ahead_or_behind_to_be_placed_does_not_join_a_running_cluster` in `crates/sim/tests/log/branches.rs`.

**Cost.** None.
