# 1700. One disk of another branch overrules a sound majority

**Status:** fixed

**Found by.** A tester of the log and disks, by reading.

**How it showed.** Copies of the disks were started for a rehearsal. Later one member of three, or of five, was put back to its copy. At the next cold start every write since the copy was gone, and `status` said "Healthy". 370d2925 has it too.

**Cause.** A cold start takes the log with the highest group, and each start of the copy had raised that. The recovery compared only the numbers of views.

**Fix.** [Marks prove the branch](../branches.md), and the start is refused before anything is written. That costs an outage until the operator takes the copy out.

**Test.** Those of `crates/sim/tests/log/branches.rs`.
