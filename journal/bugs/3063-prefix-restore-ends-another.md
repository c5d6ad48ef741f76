# 3063. The restore of one prefix ends that of another, and clients are served half of it

**Status:** fixed

**Found by.** A tester of backups, on real processes.

**How it showed.** A backup had no key under `job:` or `tmp:`. The exact restore of the first was cut short, that of the second took its place, and 184,000 of 200,000 keys under `job:` were served.

**Cause.** A restore was known by the hash of its file, and all empty excerpts have the same.

**Fix.** The cluster stores the whole prefix beside the marker, under one more hidden key. A restore of a prefix takes the place only of one with the same. To hash the prefix into the id would have done as much, but not have mended [3169](3169-restore-of-the-latest-cannot-be-repeated.md).

**Test.** `bug_3063_the_restore_of_a_prefix_takes_the_place_of_any_of_the_same_keys_and_of_no_other` in `crates/harbor/src/backup/restore.rs`.
