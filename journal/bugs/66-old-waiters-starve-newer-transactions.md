# 66. Old waiters starve newer transactions

**Status:** fixed

**Found by.** A reader of the core, at 86b2857.

**How it showed.** Beside 50,000 waiters on an object that kept changing, a plain transaction on that object had no answer for a minute.

**Cause.** Those who waited for a place or a share went in the order of their ids, and a waiter keeps its id when it wakes. So it came back ahead of every newer transaction.

**Fix.** They go by when they were submitted or last woken. At the hub, requests that wait for a share now go by that age too, and not as they came.

**Test.** `old_waiters_do_not_starve_a_newer_transaction` in `crates/sim/tests/starvation.rs`. Without the fix the newer one starves.

**Review.** A second reader read the change, and ran the first reproduction again, in the real library. It no longer shows.

**Cost.** None known.
