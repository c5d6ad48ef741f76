# 1770. An idle hub never tells a member that its stream is broken, so the member never catches up

**Status:** fixed

**Found by.** The simulator: seed 245 of `no_wake_up_is_lost_under_random_faults`, at a2ab5cd7. A tester of links traced it. It has not been shown on real processes.

**How it shows.** A restarted member's packets to its hub are relayed, and the node between dies. The cluster then falls idle. The member never catches up, and its clients wait, until somebody else writes.

**Cause.** Only the hub sees the gap. It marks the stream as broken, ignores what that member needs, and plans one check at which to tell it.
The packet that showed the gap was an acknowledgement, which set the time from which an answer is owed. So the news was not yet due at that check, and an idle hub plans no second one.

**Fix.** An acknowledgement does not put off the news of a break (`log/fanout/member_stream.rs`).
We did not keep the checks going while a stream is broken, since an idle hub would then call a dead member for ever. If the news itself is lost, the member sees a break or a gap.

**Test.** `a_node_catches_up_in_an_idle_cluster_though_its_word_of_what_it_needs_is_lost_unseen` in `crates/sim/tests/catching_up.rs`.

**Cost.** None.
