# 850. One record of a guest stops the whole cluster for good

**Status:** fixed

**Found by.** A tester of guards and bad input, at 370d2925, with a guest that spoke the protocol by hand.

**How it showed.** The guest stored one byte as the marker of a restore. From their next start all nodes refused every transaction, and `restore --abort` too, while `status` said "Healthy".

**Cause.** The hub shielded only the protocol's objects. The library's own keys are ordinary objects to it, and each reader of the marker failed on a value that it could not decode.

**Fix.** The hub asks the driver about each write of a guest, and that refuses the ids of `OWN_KEYS`, deletions included. A stored marker that no restore wrote stands for no restore, and is a [bad object](../bad-objects.md). A forged one that is well formed is ended by `--abort`, as before.

**Elsewhere.**
- The last order of a restore, and the sweeper's sightings: shielded too, and taken for missing if they cannot be read.
- The garbage list: sound guests write it, so it cannot be shielded. One that cannot be read now counts as empty, and one that names itself is not followed. The parts that it listed stay in memory.
- Deleting the marker of a real restore: refused.

**Test.** `a_hub_takes_no_bad_object_from_a_guest_and_no_write_to_its_own_keys` in `crates/harbor/src/api/bad_objects/tests.rs` fails without the hub's check. The other tests there start a node on such a marker.

**Cost.** None beyond that of [851](851-one-byte-ends-all-backups.md).
