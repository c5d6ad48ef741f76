# 223. A node in a crash loop holds up the forced start that is to remove it

**Status:** fixed

**Found by.** A tester of the fix of [bug 202](202-forced-view-does-not-wait.md), which caused it. It was never released.

**How it showed.** Two nodes of five were forced to start. A third turned up afterwards, and ran for 1.5 s in every 2.5 s. The command gave up after a minute, in 4 runs of 4. No data was at risk.

**Cause.** The leader waited for every member that had answered in the last 12 s, even one that the start was to remove, and that never lived long enough to be admitted.

**Fix.** If half the members or more are leaving, as when a minority is forced to start, one of those is written off once the leader has seen it restart (`views/leader/survivors.rs`).

**Test.** `a_node_in_a_crash_loop_does_not_hold_up_a_forced_start_that_removes_it` in `crates/sim/tests/log/forced.rs`. Without the fix, no view is assigned in 45 s. The tester's script now ends, with every key.

**Review.** Testers broke it twice. An operator's `remove` also makes members leave, so the only copy was dropped at its first restart. Since [bug 225](225-silent-survivor-is-written-off.md) the rule holds only for those that are written off.
And a latecomer got a vote, so its death ended the majority of a lone survivor. It now joins as a learner, which still reports its log (`views/leader/mod.rs`). That changes only a forced start, which the model checker does not cover.
`a_survivor_that_was_being_removed_is_kept_though_it_restarts` and `nor_if_the_latecomers_are_as_many_as_the_survivors` failed first.

**Cost.** Such a latecomer has one chance to report its log. Any other member is still waited for in a crash loop, and `status` may not name it: stop it.
