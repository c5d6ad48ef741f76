# 570. A full job queue cannot be drained

**Status:** fixed

**Found by.** Acting out public bug reports of similar systems, at 7147bca1.

**How it showed.** At the memory limit, a script that pops a job and notes a lease got `-OOM`. Of 4,000 jobs none was drained.

**Cause.** The lease is larger than the id that is popped, and the limit refused all growth.

**Fix.** A transaction that removes something may add data, [up to a ceiling](../memory-limit.md).

**Test.** `a_worker_that_notes_a_lease_drains_a_full_queue` in `crates/redis/tests/redis/nearly_full.rs`, and `crates/harbor/tests/library/memory.rs`.
