# 200. A view that has no write never trims the burst of the one before

**Status:** fixed

**Found by.** A random run: seed 31000419 of `--hung-disks`, at 9458b94e.

**How it showed.** A home's disk hung during a burst, which held the log's start, and then the view ended. The others kept 4 MB of log for 3 kB of data, for as long as the cluster was idle. No data was at risk.

**Cause.** An idle hub [trims a log that is far over its budget](163-idle-logs-keep-a-burst.md). But it learned the size of the data only from an epoch, and the new view had none.

**Fix.** Until then it guesses that size from its own shard (`log/writer.rs`).

**Test.** `a_burst_is_trimmed_though_its_view_ends_and_the_next_has_no_write` in `crates/sim/tests/log/log.rs` fails without the fix. The seed now passes.

**Review.** A tester found no harm. But the old build trimmed too, so that trial did not show the bug.

**Cost.** One empty epoch in a new view, if a hub guesses far too low, as it does while its shard is rebuilt.
