# 267. After `confirm`, a key that was found expired comes back

**Status:** fixed

**Found by.** A tester.

**How it showed.** A Rust body found a lease expired, called `Tx::confirm`, and told the outside. A node with a slower clock then showed the lease, and let its owner renew it.

**Cause.** A key is gone only once its deletion has committed, and `confirm` committed no writes.

**Fix.** `confirm` commits the deletions of the keys that the run has found expired, and none of the body's own writes. The root of a large collection is not deleted yet, since that takes a write to the
garbage list, which the body may have written too. It gets an expiry that is past by any clock, and the run's end or the sweeper deletes it.

**Test.** `a_confirmation_commits_that_a_key_has_expired_and_nothing_else` and `a_confirmation_commits_a_large_collections_expiry_and_its_parts_are_still_freed` in `crates/harbor/src/body/values.rs`. Both fail without the fix.

**Review.** A tester reran the first case, and a storm of confirmations beside expiring keys and large queues, with savepoints, retries, wrong clocks and pauses. Every count was exact. The memory limit was not tried.

**Cost.** Such a confirmation writes to the log. If the body discovered the key as a copy, it must first fetch it for writing, as its commit would.
