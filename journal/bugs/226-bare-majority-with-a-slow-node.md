# 226. A forced start of a bare majority with one slow node may not end in its minute

**Status:** open

**Found by.** A tester.

**How it showed.** Of five nodes, two were gone, one was empty, and one was 600 ms slower. 3 runs of 6 gave up after a minute, and the others took 31 to 52 s. At 300 ms it takes 11 to 14 s.

**Cause.** Every step needs the slow node, whose round trip is three times `suspect_after`. A trace shows two timers that are too short for it. The first roll call runs out of time just as its last confirmation comes.
Then the two quick nodes stand for election in turn, each before the slow node's vote for the other has come. The leader's `hears_majority` may be a third.
A hung disk holds a forced start up too, since its node answers. That is left of [bug 242](242-hung-disk-blocks-a-cold-start.md).

**Tried.** Only that trace. The timers of elections serve every failover, so no small fix was found.

**Test.** `a_bare_majority_with_a_slow_node_is_forced_to_start_within_a_minute` and `a_forced_start_ends_beside_a_hung_disk` in `crates/sim/tests/log/forced.rs` are expected to fail.

**Review.** None, as there is no fix.

**Cost.** None.

**Known issue.** A forced start of a bare majority may not end in its minute if one of its nodes has a very slow link, such as 600 ms slower than the others. No data is lost. Mend the link, or run it again. Also, a forced start waits for a node whose disk hangs: the library's `force_start` until that node is stopped, and `force-start` for its full minute if the hang was not yet flagged. Stop that node.
