# 81. One hot value makes every log 100 times the data

**Status:** fixed

**Found by.** A reader of the log, at 86b2857.

**How it showed.** With three shards and one key of 600 kB that was written again and again, each log passed 660 MB for 6.8 MB of data.

**Cause.** The log is trimmed only when every shard's checkpoint has ended, and each went at the pace of the writes to its own shard.

**Fix.** A checkpoint also keeps pace with the growth of the whole log, by its table's share of all tables. That way the checkpoints take half of the growth at most, so they cannot drive each other.

**Test.** `one_hot_value_does_not_outrun_the_checkpoints_of_quiet_shards` in `crates/sim/tests/log/log.rs`. Without the fix the log is 50 times the data. The reproduction no longer shows.
`a_checkpoint_keeps_pace_with_the_log_but_not_with_what_a_recovery_has_logged_again` in `crates/core/src/log/home/checkpoint.rs` tests the guard that the review added. Without it a checkpoint may put 100 MiB of a 900 MiB table in one epoch.

**Review.** A second reader saw that the first live epoch took all that its recovery had logged for growth. After a change of members, a checkpoint could then have put a ninth of a table in one epoch. No story showed it, since none had a checkpoint under way so early. The count now begins when the view goes live.
A third reader checked, by reading, that no home has taken the count before it is reset.

**Cost.** While the log is over its budget, quiet shards may double what an epoch writes, as busy ones did already.
