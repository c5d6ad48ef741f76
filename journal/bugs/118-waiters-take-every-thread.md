# 118. Old waiters keep every thread from a newer transaction

**Status:** fixed

**Found by.** The random run of clients that keep coming.

**How it showed.** [The random run](../starvation.md#the-random-run) had waiters whose alarms rang faster than their node ran them. A newer transaction on that node had no thread in 332 s.

**Cause.** That of [66](66-old-waiters-starve-newer-transactions.md), one queue further on. Threads took runs in the order of their transactions' ids, and a waiter keeps its id.

**Fix.** A `RunId` begins with when its transaction was submitted or last woken. Both drivers take runs in that order.

**Test.** `old_waiters_do_not_keep_every_thread_from_a_newer_transaction` in `crates/sim/tests/starvation.rs`. Without the fix the newer one starves. The seed that showed it passes.

**Review.** A second reader read the change, and ran its test. A waking never moves the id of a run that is open, and a hub's runs for others still come last. Nothing was found.
A later reader switched the fix off, and saw its test fail.
A tester ran 2,000 and 20,000 restless waiters on real nodes. Newer transactions got through, beside the latter in 20 s.

**Cost.** None known.
