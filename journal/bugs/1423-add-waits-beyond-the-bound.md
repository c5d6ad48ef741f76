# 1423. `cluster add` waits for minutes if the bound on growth falls meanwhile

**Status:** fixed

**Found by.** A tester of the operator's tools, on real processes at 181be7a7.

**How it shows.** A member was evicted while `add` waited for its new machine. The command printed the right advice, and waited on.

**Cause.** It asked for the bound only before it gave its order.

**Fix.** It asks at each poll, and fails once the order has been forbidden for ten seconds.

**Test.** `an_order_that_meets_the_bound_on_growth_after_its_first_check_is_refused`.
