# 1030. One short disk stops the cluster, after a setting changes the number of shards

**Status:** fixed

**Found by.** A tester of backups and a tester of the log, at 1c473572. The fix of [861](861-an-upgrade-finds-out-too-late-that-it-cannot-fit.md) caused it.

**How it showed.** Five nodes in three sites were restarted with a larger `widest_rtt_ms`. One had no room for a copy of its data. All five ran, and nothing committed.

**Cause.** One short member puts off a rewrite, and the leader assumed that the next view would keep the old shards. But placement keeps their number only while it is near that of the groups. From one group to three, every view needed the rewrite.

**Fix.** Another number of shards [needs no rewrite](../spreading.md). The first fix had a leader that heard of the lack keep the log's number.

**Elsewhere.** `cell_size` takes the same path. In a rolling restart on real processes the short node still stopped once, as at 370d2925, while the others served. We did not trace it; [1304](1304-no-room-is-kept-on-the-disks.md) has two likely causes.

**Test.** `bug_1030_the_shards_of_a_new_setting_serve_though_one_member_has_no_room_for_a_copy`.
