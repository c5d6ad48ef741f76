# 226. A forced start of a bare majority with one slow node may not end in its minute

**Status:** fixed

**Found by.** A tester.

**How it showed.** Of five nodes, two were gone, one was empty, and one was 600 ms slower. 3 runs of 6 gave up after a minute, and the others took 31 to 52 s. At 300 ms it takes 11 to 14 s.

**Cause.** Every step needs the slow node, whose round trip is three times `suspect_after`. A trace shows two timers that are too short for it. The first roll call runs out of time just as its last confirmation comes.
Then the two quick nodes stand for election in turn, each before the slow node's vote for the other has come. The leader's `hears_majority` may be a third.
A hung disk holds a forced start up too, since its node answers. That is left of [bug 242](242-hung-disk-blocks-a-cold-start.md).

**Tried.** Only that trace. The timers of elections serve every failover, so no small fix was found.

**Test.** `a_bare_majority_with_a_slow_node_is_forced_to_start_within_a_minute` and `a_forced_start_ends_beside_a_hung_disk` in `crates/sim/tests/log/forced.rs` are expected to fail.

**Review.** None, as there is no fix.

**Cost.** None.

**Fix.** The forced start has gone. [A salvage](../salvage.md) reads copies of the disks on one machine, so it has no election and no timer, and a hung disk is simply left out.
`the_one_disk_that_is_left_gives_its_data_though_the_others_have_started_empty` and `any_k_disks_give_all_the_data_and_one_fewer_a_gap` in `crates/sim/tests/log/salvage.rs` take the place of the tests above.
