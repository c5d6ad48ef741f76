# 4121. A restore takes a backup that is twice the memory limit

**Status:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** 600,000 short keys were restored under a limit of 8 MiB. The node then counted 15 MiB, and refused every write that added data.

**Cause.** The check compared only the bytes of keys and values. The limit counts each object's framing and overhead too.

**Fix.** A backup's `Contents` have that `overhead`, and the check adds it. Reading a backup copies each key once more.

**Test.** `bug_4121_a_backup_of_short_keys_is_weighed_as_the_memory_limit_counts_them` in `crates/harbor/tests/library/backups.rs`.
