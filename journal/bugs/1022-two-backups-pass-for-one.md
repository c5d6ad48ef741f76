# 1022. Two backups pass for one, if their values carry their own CRC-32

**Status:** fixed

**Found by.** A tester of backups and restores, at 370d2925.

**How it showed.** Tuesday's restore joined Monday's attempt in place of ending it. A late write of Monday's then left 1,000 of 5,000 keys wrong.

**Cause.** A backup's id was its length and its CRC-32. Bytes that are followed by their own CRC-32 all change that in the same way.

**Fix.** The id is 64 bits of the file's SHA-256. So is the check that a file was not replaced. No file changes.

**Test.** `backups_whose_values_carry_their_own_checksums_have_different_ids` in `crates/harbor/tests/library/backups.rs` failed before.

**Cost.** Each reading of a file hashes it. A restore that an older release began needs `--overwrite` to be finished by this one.
