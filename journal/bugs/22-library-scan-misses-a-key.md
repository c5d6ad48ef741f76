# 22. The library's `scan` leaves out a key that exists throughout

**Status:** fixed

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** A lease was renewed in good time, by a transaction that committed after the old expiry. `KEYS` listed it meanwhile, and `Harbor::scan` did not.

**Cause.** The library judged a page by the clock alone. Only Redis's walks asked a transaction.

**Fix.** The library's scans and snapshots leave a key out only once a transaction has found it gone, and deleted it (`api/scan.rs`). Redis's walks now use those.

**Test.** `a_scan_lists_a_key_whose_renewal_has_yet_to_commit` in `crates/harbor/tests/library/expiry.rs`.
`a_key_that_was_renewed_after_its_page_is_listed_and_spared` has moved, with its code, from the Redis crate to `crates/harbor/src/api/scan.rs`.
Without the fix the scan is empty. The first reproduction no longer shows, with its renewal shortened for a busy machine.

**Review.** The first fix caused a new bug. If an expired key was written anew during a walk, the walk listed its dead value, and a snapshot was then no state that ever existed.
A scan now lists what its transaction finds. A snapshot first deletes the expired keys, by a whole scan, and then judges none. That mends `KEYS` and `DBSIZE` too.
`a_walk_never_lists_the_expired_value_of_a_key_that_is_written_anew`, beside the first test, failed for both kinds of walk before.

**Cost.** A page that has expired keys waits for a transaction. A snapshot, `KEYS` and `DBSIZE` walk over all keys twice. A backup does not.
