# 188. A restore crowds itself off a very slow link

**Status:** fixed

**Found by.** A tester of the fix of [bug 181](181-restore-over-a-slow-link.md).

**How it showed.** At 200 kB/s or less, a restore of 20 MB failed with "no node is serving", and left the cluster refusing clients. It also gave up at once if a node died over a minute into a slow write.

**Cause.** Sixteen writes of a megabyte filled the link, whatever its speed. Each try first looked for a node, which had a second to answer through that same link. And the minute for retries began with the try, not with its failure.

**Fix.** Beyond one write, no more bytes are on their way than the link has carried in the last 4 s. A node that has taken a write gets another, with no search. The minute begins with the first failure.

**Test.** `writes_do_not_crowd_each_other_off_a_slow_link` and `a_node_that_dies_late_in_a_slow_write_does_not_end_the_restore` in `crates/harbor/src/http/backup/restore.rs`. Both fail without the fix.
Through a proxy of 150 kB/s, 20 MB failed before, and now take 136 s, which is the link's own time.

**Review.** A tester restored at 100 kB/s with a node killed after 70 s, and at 200 kB/s with one paused. Both ended, the first in 84 s where the link needs 80.

**Cost.** A restore takes a few round trips to reach its sixteen writes, and stays at one if a write takes over 4 s for any reason. A link below 10 kB/s is still too slow ([bug 128](128-late-command.md)).
