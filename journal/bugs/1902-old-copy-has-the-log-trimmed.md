# 1902. An old copy that was once started apart has every log trimmed

**Status:** fixed

**Found by.** A tester of the core, on real processes at 56840c1c.

**How it showed.** A copy ran apart for one view, and was put back on one node of three after the original had had over 32. The cluster was then "Healthy", with none of its 200 keys.

**Cause.** Its marks were too old to place. So its progress was believed, and every disk trimmed its log to that.

**Fix.** A node stops if it has seen an epoch become durable that the next recovery did not carry over (`RecoveryPoint::has_left_behind`). A salvage already had that rule. A copy that has not run so far cannot have the log trimmed beyond the oldest view that is named.

**Test.** The second case of `a_disk_that_is_too_far_ahead_or_behind_to_be_placed_does_not_join_a_running_cluster` in `crates/sim/tests/log/branches.rs`.

**Cost.** None.
