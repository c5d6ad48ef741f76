# 153. A declared body is run again because a key that it reads has expired

**Status:** fixed

**Found by.** A tester of the fixes for turns.

**How it showed.** 30 transactions that declared an expired lease for reading, and a busy key for writing, had 55 to 60 runs.

**Cause.** A run deletes an expired key that it meets. That is a write which it had not declared, so it gave its turn back, and lost the busy key to whoever was next.

**Fix.** Before a body is called, it gets the expired keys among its objects for writing (`body/expiry.rs`, `Step::Upgrade`). That is no discovery, so it still keeps its objects.
Its time is fixed at the same moment, so no other expires before it is read. A body on a snapshot is treated alike.

**Test.** `a_declared_body_is_not_run_again_because_a_key_that_it_reads_has_expired` in `crates/harbor/tests/library/expiry.rs`. It fails without the fix. The reproduction now has 30 runs for 30.

**Review.** A tester broke the first fix. If one more key expired during each trip, a request chased them all: an `MGET` of 9,000 took 18 s, and found none.
The second trip now fetches every key that has an expiry. `a_reader_of_keys_that_expire_one_after_another_does_not_wait_for_the_last` failed first, and the tester's script passes.
Another tester ran about 21,000 checked `MGET`s over staggered expiries against the mend. None was wrong or slow.

**Cost.** Each run looks at the envelopes of its objects first, which was not measured. An expired key that was declared costs its trip even if the body does not read it. After a second, a reader holds all its keys that have an expiry for writing.
A Redis job keeps a time of its own, so a key that expires between that look and the job's start still costs it a run. That was only read. No format has changed.
