# 220. A member refuses while it tries several ways that lose large packets

**Status:** open

**Found by.** A tester. It is what is left of [bug 219](219-three-detours-then-refusals.md).

**How it showed.** Of nine nodes, a member's links to its hub and to three others lose large packets. Its first large request gets `UNKNOWN`, against promise 4. The next commits. No data is at risk.

**Cause.** The test of a way is a few bytes, so only the request itself shows that a way is bad. Each takes 3.6 s, and three stalls that last a lease end in a refusal.

**Tried.** Large tests were the first fix of [bug 169](169-link-loses-large-packets.md), and were undone: they block links that small requests need.

**Fix, in part.** Each way that the member has not yet tried renews its lease, for the first two leases of a streak (`member/stalls.rs`).
In the simulator that gets a request of 5 kB past seven bad ways, and one of 100 kB, for which it waits longer on each, past two.

**Left.** More bad ways than that. And in a large cluster it tests only a sample of the nodes, which may all be bad. Refusing only once every way has failed would hold requests for minutes.
A tester also saw a member refuse for 30 to 50 s after its ways were mended, since it tries one that has failed only once a minute. Trying sooner costs the others a turn that never ends, each time.

**Test.** In `crates/sim/tests/black_holes.rs`, `a_member_with_several_bad_ways_refuses_nothing` was expected to fail, and passes. `a_member_whose_every_tested_way_is_bad_refuses_nothing` is expected to fail.
On real nodes the tester's request committed after 9 s.

**Review.** A tester attacked it, on no more than 15 nodes, and it held. A member that is cut off still fails its requests at 8 s.

**Cost.** A member that no way helps refuses after 11 to 21 s, where it took 8 to 15. A real one that had first to lose its roles took 26 s.

**Known issue.** If a member's links to its hub and to many other nodes all lose large packets, its large requests may get `UNKNOWN` though it has sound links to a majority. That takes several bad ways in a row, of the eight or so that it tests; if all of those are bad, it lasts as long as the fault, and up to a minute after some are mended. Send the requests again with their tokens, at another node, and mend the MTU.
