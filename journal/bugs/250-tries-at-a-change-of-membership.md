# 250. Tries at a change of membership fail requests while the new members' data links are dead

**Status:** fixed

**Found by.** A developer, in the simulator. It is what is left of bug [249](249-change-of-membership-keeps-failing.md).

**How it showed.** Half of the new members answered heartbeats, but their data links carried nothing. In some kinds of change, a few of a minute's 120 writes failed at a sound node.

**Cause.** No probe shows a fault of the data lane alone, so the leader learns of it only from views that fail. It tries the change again after each pause, and commits stall meanwhile.

**Tried.** The pause of bug 249. Before it, no write committed.

**Fix.** That of [bug 237](237-pauses-beside-a-sick-minority.md). The probe after the first failed try names the sick nodes, and the change waits while the new majority would need them.

**Test.** `tries_at_a_change_whose_new_members_have_dead_data_links_fail_no_write` in `crates/sim/tests/failing_changes.rs`, which was expected to fail.

**Review.** A tester saw the bug on real processes, in six kinds of change: commits stalled for 5 to 9 s at each try. The fix was not run there.

**Cost.** The first try still stalls commits.
