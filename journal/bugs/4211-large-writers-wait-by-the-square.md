# 4211. Mixed large writers of one key wait by the square of their number

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it. It was [a lead](../suspicions.md#leads-from-testing-the-fixes).

**How it shows.** Clients of one node keep writing large values to one key, and half of them have revocable turns, as `WATCH` loops do. In the simulator, with a budget of 64 KiB, the longest wait was 3 s among 70 and 32 s among 210. A tester saw 13 to 19 s on real processes.

**Cause.** By reading, a revocable writer gives its objects back while it waits for the budget. Such writers get a few shares at a time, and each few then queue behind all the declared ones.

**Proposed fix,** not tried. Let a writer keep its age in the key's queue when it comes back with its share.

**Test.** `bug_4211_three_times_the_large_writers_wait_three_times_as_long` in `crates/sim/tests/open_bugs/older.rs` is expected to fail.
