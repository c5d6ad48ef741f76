# 825. A read-only guest's snapshot lists expired keys

**Status:** fixed

**Found by.** A tester of Python, and one of guests.

**How it showed.** A guest that may only read found a key gone with `get`, and then listed it, for seconds, until the sweeper came.

**Cause.** A snapshot relied on deleting the expired keys first, and this guest skipped that.

**Fix.** It goes the same way as any other, and [its hub deletes them](826-key-returns-after-a-read-only-guest.md). The root of a large collection stays for the sweeper, with an expiry that is long past, and is neither listed nor counted.

**Test.** `a_viewers_snapshot_lists_no_expired_key` in `crates/harbor/tests/library/one_time.rs` failed before.

**Cost.** Its first page waits for those deletions.
