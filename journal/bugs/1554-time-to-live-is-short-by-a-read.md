# 1554. A time to live can be short by as long as its read took

**Status:** fixed

**Found by.** A second reader, in what the fix of [1317](1317-time-to-live-on-a-snapshot-is-short.md) left.

**How it shows.** A lease is renewed while a reader's snapshot is on its way. The reader is told less than the lease ever had left, by up to 50 ms and three round trips. It is never told more.

**Cause.** A snapshot that comes within that time is not checked, and the hub does not say when it was cut.

**Fix.** Every time to live that is told from a snapshot is checked: the run stands only if that key is the same in a second snapshot, which is asked for after the run's end. The guess by a timer is gone.
Only those keys are compared, so a long reader does not lose its run to writes of its other keys.

**Options.** A snapshot is cut at each hub's own close of an epoch, so it has no one time that a hub could tell.

**Cost.** `TTL`, `PTTL` and `time_to_live` of a key that expires take two snapshots. If the key has changed they run again, and then wait for its writers.

**Test.** `a_reader_is_told_no_time_to_live_of_a_lease_that_was_renewed_a_moment_before` in `crates/harbor/tests/library/one_time.rs`.
