# 1308. `DBSIZE` counts the entries of bad objects

**Status:** fixed

**Found by.** The author of the fix of [851](851-one-byte-ends-all-backups.md), by reading.

**How it shows.** A hostile guest stored stray entries before format 30. Until `harbor mend`, `DBSIZE` says more than `KEYS` lists.

**Cause.** A home appraises a bucket without its id, so it cannot tell which entries belong there.

**Fix.** The appraiser gets the object's id and the hash keys, and appraises only the entries that a read would find, by the test that scans use. So a stray entry's expiry is not offered to the sweeper either. Mending in the upgrade would have left the count wrong until it was done.

**Test.** `bad_objects_are_not_counted_as_keys` in `crates/harbor/src/api/bad_objects/tests.rs` failed before.

**Cost.** A home and its standby each hash a key twice more for every write, off the path of a commit. It was not measured.
