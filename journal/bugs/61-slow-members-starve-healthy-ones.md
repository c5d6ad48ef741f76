# 61. Slow members starve healthy ones

**Status:** fixed

**Found by.** A reader of the queues, at 86b2857.

**How it showed.** A healthy node's `INCR` had no answer for 65 s, while four members on slow links wrote its key 100 times. One slow member could do the same with calls of a procedure.

**Cause.** Slow members' visits went by the clock, whether or not the last had ended. A queue that holds a slow member's turn counts as full, so with long bodies it was full for good.
A visit also counts on handoffs. A call that is too heavy for the hub kept its offer until it was first in the queue, and so took none: each cost a round trip.

**Fix.** A visit begins only four round trips after the last has ended. A call that is too heavy drops its offer at once, and takes handoffs. The fix of [58](58-parked-request-starves.md) bounds what is left.

**Test.** `a_quick_member_is_not_starved_by_long_bodies_on_slow_ones` and `a_quick_member_is_not_starved_by_the_calls_of_a_slow_one` in `crates/sim/tests/starvation.rs`. Without the fix both starve.

**Review.** A second reader killed, paused, cut off and sped up a slow member at four moments of its visit. The other slow members committed within 1.6 s each time. The first reproduction no longer shows: the `INCR` took 0.3 s. The fix of [34](34-wide-transactions-end-views.md) had opened a new way for slow members to hold up healthy ones, which is mended.

**Cost.** Slow members with long bodies get fewer turns. One slow visit delays the next for all slow members of that vertex, on other objects too.
