# 828. A lifetime that the library sets can be a second too long

**Status:** fixed

**Found by.** A tester of histories.

**How it showed.** A body that had lost runs to expiry came to the priority token, and set a lifetime of 200 ms. `PTTL` then said over 1,000.

**Cause.** Such a run's time was set a second ahead, and lifetimes counted from it.

**Fix.** A library body's time is never ahead of the clock. Under the token it waits for a key that expires within a second, and moves its time on afterwards. So `time_to_live` is right there too. A key to which the run itself has given a lifetime lasts for the run.

**Test.** `a_lifetime_counts_from_the_call_under_the_priority_token` in `crates/harbor/tests/library/one_time.rs` was 967 ms over before.

**Cost.** Such a run takes all its keys that have an expiry for writing.
