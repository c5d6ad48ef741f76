# 4204. One slow disk holds up the cold start of an odd cluster

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it.

**How it shows.** One disk of five takes seconds for each write. In the simulator the cluster served 40 to 50 s after a power cut with writes of 3 s, and 62 to 77 s with writes of 7 s.
The manual said that it may never serve. We have not seen that since the fix of [234](234-disks-that-take-four-seconds.md), which `an_odd_cluster_starts_whichever_disk_is_slow` tests.

**Cause.** After a power cut no disk can vouch for itself, so an odd cluster [waits for all](../cold-start.md). The slow node takes part in each step of the start, and the timeouts grow with its writes.

**Proposed fix,** not tried. Ask the slow node only for what its disk holds, and leave it out of the election and the first view.

**Test.** `bug_4204_a_cold_start_is_not_paced_by_one_slow_disk_of_five` in `crates/sim/tests/open_bugs/older.rs` is expected to fail.
