# 3181. During a flush, a value of the largest size is refused

**Status:** open

**Found by.** A tester of the clients, on real processes.

**How it shows.** A key and its value fit `MAX_OBJECT_BYTES` with under 7 bytes to spare. They are stored before and after a `FLUSHALL`, but get `TooLarge` while it deletes keys.

**Cause.** What is written during a flush bears the flush's time, in 7 bytes, and `Tx::write` counts those against the limit. So does the limit on a transaction's writes.

**Proposed fix,** not tried. Let an object be 7 bytes larger than its user may make it. The core, the check of guests' records, backups and the salvage all go by that size, so they must change together.

**Test.** `bug_3181_a_value_of_the_largest_size_is_stored_during_a_flush` in `crates/harbor/src/api/flush/tests/open_bugs.rs` is expected to fail.
