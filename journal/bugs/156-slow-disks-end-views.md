# 156. Where every disk takes about 2.4 s for a write, views keep changing and transactions fail

**Status:** fixed

**Found by.** A tester of the core, as a lead.

**How it showed.** Nine real nodes whose disks took about 2.2 s a write had 8 view changes, and left requests unanswered for 45 s. In the simulator, with writes of 2.2 to 2.5 s for a minute, 112 of 240 transactions got `Unknown` or `Unavailable`, in 8 views.

**Cause.** A disk counts as hung once a write has been out for 2.4 s ([bug 76](76-hung-disk-keeps-its-role.md)). That spares the view only if most disks do so at the same moment. Near that limit they take turns, so a role holder is often among few.
The new view needs several writes, one after another, which outlasts the clients' 8 s.
Two more rules had the same flaw. A slow holder was judged by the age of its write against the others' at that instant, and the leader's own disk counted as quick. And a hub asked for a view once an epoch had taken 4 s.

**Fix.** The leader compares disks (`views/leader/detector/mod.rs`). One counts as slow for 12 s after a write of its has been out for 1.2 s, to the log or to Raft's files. While most are slow, none counts as late, and one that says that it hangs keeps its standing for another 2.4 s.
A hub waits for an epoch for at least three times as long as its own last write took. A node still says truly that its disk hangs, and none says that it serves while most do. Who may vote or count is unchanged.

**Test.** In `crates/sim/tests/health.rs`, these failed without the fix: `disks_that_are_all_about_as_slow_as_a_hung_one_fail_no_transaction`, `very_slow_disks_end_no_view_whether_they_take_turns_at_hanging_or_hang_together`,
`disks_that_all_take_four_seconds_end_no_view` and `a_failover_on_very_slow_disks_takes_one_view`. `a_disk_that_really_hangs_among_them_still_loses_its_role` guards the other side.
In the simulator, 1 to 30 nodes ran for a minute with each of seven ranges of write times, from 0.1 to 4.5 s. No view ended. With writes of up to 3 s no transaction failed, and with up to 3.5 s one did.

**Review.** A tester ran 9 real nodes with syncs of 2.2 to 2.5 s. No view ended and nothing failed, where the old build had 3 view changes and 18 `UNKNOWN`s. At 3.5 to 4.5 s no view ended either, but 8 requests got `UNKNOWN`. A hub that hung or died among slow disks cost one view, and under 7 s.

**Cost.** While most disks are slow, and for 12 s after, a role holder whose disk really hangs loses its role after 4.8 s, not 2.4. No format changes, though an answer to a heartbeat now counts Raft's write too.
A commit may wait for two writes, and a failover for several. Where that outlasts `give_up_after_ms`, clients still get `Unknown`, as they would with no rule at all.
A cold start has no leader to compare disks. That was [bug 216](216-slow-disks-block-a-cold-start.md).
