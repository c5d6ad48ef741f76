# 1308. `DBSIZE` counts the entries of bad objects

**Status:** open

**Found by.** The author of the fix of [851](851-one-byte-ends-all-backups.md), by reading.

**How it shows.** A hostile guest stored stray entries before format 30. Until `harbor mend`, `DBSIZE` says more than `KEYS` lists.

**Cause.** A home appraises a bucket without its id, so it cannot tell which entries belong there.

**Proposed fix,** not tried. Give the appraiser the id and the hasher, or mend as part of the upgrade.

**Test.** `bad_objects_are_not_counted_as_keys` in `crates/harbor/src/api/bad_objects/tests.rs` is expected to fail. It was seen only there.
