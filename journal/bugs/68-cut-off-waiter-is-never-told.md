# 68. A waiter that wakes now and then never learns that its node is cut off

**Status:** fixed

**Found by.** A reader of the core, at 86b2857.

**How it showed.** A waiter with `wake_after` of 5 s was cut off together with its hub. Ten minutes later it still ran on the old value.

**Cause.** Only a transaction that is 8 s old is failed, and each waking reset its age.

**Fix.** Its time counts from when it was first submitted, whether it is asleep or awake when the node looks (`Txn::patient_since`). An exception for one that had gone on to write was [bug 228](228-woken-writer-is-held-twice-as-long.md).

**Test.** `a_waiter_that_wakes_now_and_then_learns_that_its_node_is_cut_off` in `crates/sim/tests/waiting.rs`, with alarms from 1 ms to 5 s. Without the fix it is never told.

**Review.** A second reader checked, by reading, that no waiter which may have written is told `Unavailable`. The first reproduction was run again, and no longer shows.

**Cost.** None known.
