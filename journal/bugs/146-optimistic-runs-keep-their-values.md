# 146. Under a rival scheduler, runs keep all that they read, without bound

**Status:** fixed

**Found by.** A random run: seed 770225, at a2ed5d7.

**How it showed.** Under `naive`, 130 runs that waited for a thread held 12 windows of values on one member. The default scheduler does not have this.

**Cause.** An optimistic body gives its objects back as it begins. [The fix of bug 45](45-runs-keep-their-values.md) counts the values that a run keeps without a turn, but missed that way to lose one.

**Fix.** They are counted too. If there is no room, the body keeps its turn, which the hub's window bounds.

**Test.** `optimistic_runs_do_not_keep_large_values_without_bound` in `crates/sim/tests/large_values.rs`. Without the fix, the simulator finds that a member holds too much. The seed now passes.

**Review.** Seed 11300083 of `--waiting` broke the first fix. Runs that had lost still counted while their transactions slept, so a body that made a collection large was dropped again and again, and the seed never ended.
A run that loses now gives its room back at once. `a_run_that_has_lost_keeps_no_room_from_others` fails without that.
A second reader ran 120 simulated crowds of large bodies, which conflict, discover keys and wait for the budget, under the three rival schedulers. All committed once, within the bound on memory, and left room for the next.
By reading, a run that stands aside for want of a thread, or starts over, still counts until it runs again. That errs on the safe side.

**Cost.** While a node's runs keep 128 MiB, a rival scheduler's large bodies lock their objects as the default's do.
