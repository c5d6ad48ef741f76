# 1317. After a pause, a reader can be told too short a time to live

**Status:** fixed

**Found by.** The author of [the rule of one time](../one-time.md), by reading.

**How it shows.** A reader is paused on its snapshot while another renews a lease. `time_to_live` or `PTTL` then says less than the lease ever had left. It never says more.

**Cause.** It subtracts the present from an expiry that is as old as the snapshot.

**Fix.** A run tells its member the time from which it counted, and the member knows when it asked for the snapshot. If they are over 50 ms and three round trips apart, the run stands only if a new snapshot has the same values.
After a lost run it takes a turn instead. A body that reads on in one snapshot counts from that snapshot's time, so it is not checked for being long.
A snapshot that comes within that bound is not checked, so the answer may be short by as long as the snapshot took. The hub does not say when in that span it was cut.

**Options.** Counting from the run's moment passes the first test, but not a pause while the snapshot is on its way. Counting from the request can say more than a lease ever had, which is worse.
Checking every time doubles each `TTL`, and makes that of a busy counter wait for writers.

**Cost.** A slow `TTL` takes a second snapshot. If its key has changed it runs again, and may then wait for writers.

**Test.** `a_paused_reader_is_told_a_time_to_live_that_the_key_has_had` in `crates/harbor/tests/library/weak_spots.rs`, and `a_paused_reader_is_told_a_ttl_that_the_key_has_had` in `crates/redis/tests/redis/clocks.rs`.

**What was left,** and the rule that replaced the bound, are in [1554](1554-time-to-live-is-short-by-a-read.md).
