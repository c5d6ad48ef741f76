# 827. `KEYS`, `DBSIZE` and `snapshot` show expired keys, in a state that never was

**Status:** fixed

**Found by.** A tester of histories, and one of the Redis layer.

**How it showed.** Keys of 20 ms were written 60 ms apart. After a pause, or a wait for a slow body, one answer had 17 of them.

**Cause.** The expired keys were deleted by one time, and the state was taken at any later one.

**Fix.** The homes report a state's first expiry, and the last epoch in which anything was written but a sweep's deletions. The caller deletes and takes another state until nothing in it has expired by its time (`api/survey.rs`). After three tries it asks all members to begin no turn for a moment (`member/hush.rs`). See [the rule](../one-time.md#listings).

**Test.** `listings_of_a_busy_cache_answer_with_the_state_of_one_time` in `crates/harbor/tests/library/one_time.rs` found 27 to 156 expired keys in each snapshot before. `crates/sim/tests/log/scans.rs` tests the bounds of a hush.

**Cost.** Where keys expire every few milliseconds while others write, each listing holds the writers up for a few commits' time. A snapshot's first page takes one more trip. Messages change.
