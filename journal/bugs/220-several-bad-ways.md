# 220. A member refuses while it tries several ways that lose large packets

**Status:** fixed

**Found by.** A tester. It is what is left of [bug 219](219-three-detours-then-refusals.md).

**How it showed.** Of nine nodes, a member's links to its hub and to three others lose large packets. Its first large request gets `UNKNOWN`, against promise 4. The next commits. No data is at risk.

**Cause.** The test of a way is a few bytes, so only the request itself shows that a way is bad. Each takes 3.6 s, and three stalls that last a lease end in a refusal.

**Tried.** Large tests were the first fix of [bug 169](169-link-loses-large-packets.md), and were undone: they block links that small requests need.

**Fix, in part.** Each way that the member has not yet tried renews its lease, for the first two leases of a streak (`member/stalls.rs`).
In the simulator that gets a request of 5 kB past seven bad ways, and one of 100 kB, for which it waits longer on each, past two.

**Fix, of the rest.** In a large cluster it tested one fixed sample of the nodes, which might all be bad. It now draws a new sample after each detour that fails.
And where the cause is a wrong MTU, the links [mend themselves](../link-progress.md#small-segments).

**Test.** In `crates/sim/tests/black_holes.rs`, `a_member_with_several_bad_ways_refuses_nothing` and `a_member_whose_every_tested_way_is_bad_refuses_nothing`. Both were expected to fail.
On real nodes the tester's request committed after 9 s, with the first part.

**Review.** A tester attacked the first part, on no more than 15 nodes, and it held. A member that is cut off still fails its requests at 8 s.

**Cost.** A member that no way helps refuses after 11 to 21 s, where it took 8 to 15. So does one that draws only bad ways for that long.
It tries a way that has failed only once a minute, since each try costs the others a turn that never ends.
