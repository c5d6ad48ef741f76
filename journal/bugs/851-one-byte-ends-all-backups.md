# 851. One byte of a guest ends all backups, scans, sweeps and salvages

**Status:** fixed

**Found by.** A tester of guards and bad input, at 370d2925, with a guest that spoke the protocol by hand.

**How it showed.** The guest stored `ff` under an id that no key had. `backup`, `KEYS`, `SCAN`, `FLUSHALL` and `salvage` then failed, nothing was swept, and no command could delete the object.

**Cause.** The hub took any bytes for any id, and each walk failed a whole page for one bucket.

**Fix.** The hub takes only sound buckets from a guest. Walks list just what a read would find. The sweeper reports the rest, in its log and in `status`, and `harbor mend` deletes it. [The design](../bad-objects.md) has the options.

**Elsewhere.**
- A sound guest that wrote to a bucket with a stray entry would now be expelled. So a write drops what does not belong.
- A restore over a spoiled object could not end. It replaces it now.
- The collector stopped at a part that was no bucket, and now passes over it.

**Test.** All in `crates/harbor/src/api/bad_objects/tests.rs`. The guest port's fuzzer now ends each episode with a look for bad objects, a backup and a restore.

**Cost.** A hub parses each bucket from a guest, and hashes its keys. A walk hashes each key, and a write parses its bucket's heads once more. None of it was measured. `DBSIZE` may count a bad object until it is mended, since homes appraise bytes without their id.
