# 1411. A guest's invisible keys keep the cluster full for good

**Status:** fixed

**Found by.** A tester of clients, on real processes at 181be7a7.

**How it showed.** A guest filled the memory with keys under `\xffharbor:`, or by hand with hidden keys. After `FLUSHALL` and `mend`, `DBSIZE` was 0 and every `SET` got `-OOM`.

**Cause.** A hub takes any sound bucket, and no command deletes such keys. By reading, parts that no collection has do the same.

**Fix.** A hub takes from a guest only the user's keys, parts of collections and the library's receipts (`api/own_keys.rs`). The library gives a sound guest an error for a reserved key.
Receipts end with their term. A hub cannot tell whether a part has a collection, so `mend` now ends with a walk over one snapshot (`api/bad_objects/strays.rs`).
That deletes keys of no known form, and parts that neither a root nor the garbage list leads to. It deletes nothing if the snapshot has a marker, since a restore writes parts before their roots.

**Test.** `a_guest_cannot_write_the_keys_of_the_redis_layer` in `crates/harbor/tests/library/weak_spots.rs`. In `api/bad_objects/tests.rs`, `mending_deletes_the_keys_that_nothing_leads_to_and_no_others` and the test of what a hub takes.

**Cost.** `mend` walks twice, and its node keeps 16 bytes for each part meanwhile. A hub parses each bucket of a guest once more.
