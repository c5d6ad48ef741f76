# 42. 32 bodies that were given up stop their node for good

**Status:** fixed

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** 32 bodies blocked, and each got `TimeLimit`. No transaction on that node ever ran again, and it said that it was ready.

**Cause.** A run that was given up still counted among the 32 threads.

**Fix.** Its worker leaves the pool, and another may be started. No thread can be stopped from outside, so there is a bound: 256 are replaced. When 32 more are stuck, the node fails `/health` and `/ready`, until some return or it is restarted.

**Test.** `bodies_that_were_given_up_leave_the_pool_and_a_node_that_has_too_many_says_so` in `crates/harbor/tests/library/threads.rs`. Without the fix a plain write finds no thread in 60 s. The reproduction no longer shows.

**Review.** Run. Callbacks that block for ever stopped a node too, and it still passed `/health`. They now count as stuck after 5 s, and the same test, which failed for that, shows it.
Their workers are not replaced: such a node needs a restart, and says so.
A third reader read the repair, ran its tests, and found nothing.

**Cost.** A node may have 256 more threads. Those that compute for ever take their share of the cores.
