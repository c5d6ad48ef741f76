# 826. A key that a read-only guest found gone comes back

**Status:** fixed

**Found by.** A tester who followed earlier leads. The manual had named it as an exception.

**How it showed.** A guest whose clock was 5 s fast found a lease of 4 s gone. A Redis client then read it.

**Cause.** The guest judged by its own clock, and could not delete the key.

**Fix.** Its hub deletes the key, in the guest's turn, and only if it has expired by the hub's clock too (`hub/expiry.rs`). If not, the run sets its clock back to the hub's, and finds the key. The guest still sends no write. See [the rule](../one-time.md).

**Test.** `what_a_viewer_has_found_gone_is_gone_by_any_clock` in `crates/harbor/tests/library/one_time.rs` failed before. In `crates/sim/src/random/expiry.rs` the guest's clock is up to 5 s fast.

**Cost.** Such a guest waits for two acknowledgements when it meets expired keys, and one is a write's. Two messages change.
