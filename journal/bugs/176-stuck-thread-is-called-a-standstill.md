# 176. The simulator blames the majority for a node that has no thread left

**Status:** fixed

**Found by.** A random run: seed 940142, at a2ed5d75 and at ba04afe3.

**How it showed.** "The majority stands still, and node 0 waits", with 212 transactions open there, 16 s after the last fault.

**Cause.** The simulator's fault, and not Harbor's. Each node had one thread, and some bodies work for twice the time limit of 6.4 s. One got `TimeLimit`, and kept the thread for 6.4 s more. Then the next began.
So 12.8 s lay between two answers, and the check allows 11.7. A real node [replaces such a thread](42-stuck-bodies-stop-a-node.md), up to 256 of them. The simulator plays one that can replace no more, on purpose.

**Fix.** A node does not count as waiting while every one of its threads is in a body that has overrun the time limit. The check's limit is the same, and the other nodes still count.

**Test.** `a_node_whose_only_thread_is_stuck_in_a_body_is_no_standstill` in `crates/sim/src/random/trial.rs`. It fails with the same words without the fix. The seed passes, and `waiting_for_a_node_that_loads` still catches its planted bug by this check.

**Review.** A second reader agrees, by reading.

**Cost.** None.
