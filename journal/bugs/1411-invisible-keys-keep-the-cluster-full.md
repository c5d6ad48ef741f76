# 1411. A guest's invisible keys keep the cluster full for good

**Status:** open

**Found by.** A tester of clients, on real processes at 181be7a7.

**How it shows.** A guest filled the memory with keys under `\xffharbor:`, or by hand with hidden keys. After `FLUSHALL` and `mend`, `DBSIZE` was 0 and every `SET` got `-OOM`.

**Cause.** A hub takes any sound bucket, and no command deletes such keys. By reading, parts that no collection has do the same.

**Proposed fix,** not tried. Refuse names of no known form from guests, and let `mend` delete those and orphaned parts.

**Test.** `a_guest_cannot_write_the_keys_of_the_redis_layer` in `crates/harbor/tests/library/weak_spots.rs` is expected to fail. It shows only the reserved names.
