# 731. The library's scans list the Redis layer's own keys

**Status:** fixed

**Found by.** Reading.

**How it showed.** Once a Redis client had loaded a script or used `ONCE`, Rust's `scan` and `snapshot` returned keys that begin with `\xffharbor:`. A program that deleted all that it listed would delete receipts too.

**Cause.** Those keys are not hidden ones. Redis and Python each had a filter of their own, and the library had none.

**Fix.** The library lists only the user's keys, and the other two filters are gone. Backups still have everything.

**Test.** `only_a_backup_lists_scripts_and_receipts` in `crates/redis/tests/redis/library.rs`.
