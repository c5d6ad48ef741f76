# 1422. A waiting node shuts the old release out, merely to delete a spare segment

**Status:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A cluster was stopped soon after a mass deletion. One node refused the upgrade for want of room. The others only waited, yet the old release then refused their directories.

**Cause.** They removed surplus segments, and any change marks a directory with the new format.

**Fix.** No segment is removed before a node's first view.

**Test.** `a_node_that_meets_no_other_changes_nothing` in `crates/cli/tests/operate/old_directories.rs` now has such a segment.

**Cost.** A node that waits gives no space back.
