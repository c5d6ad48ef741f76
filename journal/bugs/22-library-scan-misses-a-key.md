# 22. The library's `scan` leaves out a key that exists throughout

**Status:** fixed

**How it showed.** A lease was renewed in good time, by a transaction that committed after the old expiry. `KEYS` listed it meanwhile, and `Harbor::scan` did not.

**Cause.** The library judged a page by the clock alone. Only Redis's walks asked a transaction.

**Fix.** The library's scans and snapshots leave a key out only once a transaction has found it gone, and deleted it (`api/scan.rs`). Redis's walks now use those.

**Test.** `a_scan_lists_a_key_whose_renewal_has_yet_to_commit` in `crates/harbor/tests/library/expiry.rs`.
`a_key_that_was_renewed_after_its_page_is_listed_and_spared` has moved, with its code, from the Redis crate to `crates/harbor/src/api/scan.rs`.
Without the fix the scan is empty. The first reproduction no longer shows, with its renewal shortened for a busy machine.

**Cost.** A page that has expired keys waits for a transaction. As with `KEYS`, a key that had expired, and is written anew during the walk, may be listed.
