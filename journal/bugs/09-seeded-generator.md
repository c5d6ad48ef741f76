# 9. A body that seeds `fastrand` makes one collection overwrite another

**Status:** fixed

**Found by.** A reader of the libraries, at 86b2857.

**How it showed.** Two transactions each called `fastrand::seed`, and filled a queue with 600 jobs. Both were acknowledged. The first queue then held the second's jobs.

**Cause.** A large collection's id came from `Tx::random`, which drew from `fastrand`'s thread-local. The program shares that.

**Fix.** `Tx::random` has a generator of its own on each thread, seeded by the operating system. Marks and Redis's draws come from it too.

**Test.** `a_body_that_seeds_fastrand_does_not_merge_collections` in `crates/harbor/tests/library/values.rs`. Without the fix, the north's queue holds the south's jobs. The first reproduction no longer shows.

**Review.** Read, and its test run. A body cannot reach the new generator, and a forked child cannot use Harbor. Nothing found.

**Cost.** None known.
