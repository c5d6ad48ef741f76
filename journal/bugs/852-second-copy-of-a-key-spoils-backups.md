# 852. A guest's second copy of a key replaces its value in every later backup

**Status:** fixed

**Found by.** A tester of guards and bad input, at 370d2925, with a guest that spoke the protocol by hand.

**How it showed.** The guest stored a well-formed bucket for `balance` under the highest id. It survived `FLUSHALL`, `KEYS` listed the key twice, and a restore gave the forged value in place of one that was acknowledged later.

**Cause.** Nothing compared a bucket's keys with its id.

**Fix.** That of [851](851-one-byte-ends-all-backups.md). It also covers a second copy within the right bucket.

**Test.** `scans_backups_and_salvages_have_just_the_keys_that_can_be_read` in `crates/harbor/src/api/bad_objects/tests.rs`.

**Cost.** A backup that an older release took may hold both copies. It has no ids, so nothing tells which is right: take a new one.
