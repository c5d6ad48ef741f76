# 195. A hub whose flush for its members hangs keeps its role, and nothing commits

**Status:** fixed

**Found by.** A tester, with a random run: seed 20004870 of `--hung-disks`, at 9458b94e.

**How it showed.** A hub [shared flushes](../shared-flushes.md), and its disk hung just after its own write was staged. No epoch became durable, no view followed, and sound nodes refused after 8 s.

**Cause.** A disk was judged by its node's writes and by reads for a recovery ([bug 76](76-hung-disk-keeps-its-role.md)). The hub's flush was neither, and no member writes again until it has ended.

**Fix.** That flush is timed too (`Log::operations_began`). So that [flushes which are slow everywhere](156-slow-disks-end-views.md) end no view, a member whose write has waited 1.2 s for one says that its disk is slow, once that wait is over.
At first it said so while it waited. A few hung hubs then made most disks seem slow, and the majority stood still for too long in seed 31000187.

**Test.** `a_hub_whose_flush_for_its_members_hangs_loses_its_role` and `a_hub_keeps_its_role_if_all_flushes_are_about_as_slow_as_a_hung_one` in `crates/sim/tests/health.rs`. Both fail without the fix.

**Review.** A tester hung only a real hub's flush. Commits paused for 2.4 s, where the old build had none in 35 s. When all shared flushes jumped to 2.2 s at once, there were two view changes and 17 s with no commit, but no failure.

**Cost.** If all shared flushes suddenly take over 2.4 s, a view may end before they are known to be slow. No format changes.
