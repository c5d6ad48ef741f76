# 220. A member refuses while it tries several ways that lose large packets

**Status:** open

**Found by.** A tester. It is what is left of [bug 219](219-three-detours-then-refusals.md).

**How it showed.** Of nine nodes, a member's links to its hub and to three others lose large packets. Its first large request gets `UNKNOWN`, against promise 4. The next commits. No data is at risk.

**Cause.** The test of a way is a few bytes, so only the request itself shows that a way is bad. Each takes 3.6 s, and three stalls that last a lease end in a refusal.

**Tried.** Large tests were the first fix of [bug 169](169-link-loses-large-packets.md), and were undone: they block links that small requests need.
Not built: refusing only once every way has failed. A member that no way helps would then hold its requests for half a minute.

**Test.** `a_member_with_several_bad_ways_refuses_nothing` in `crates/sim/tests/black_holes.rs` is expected to fail.

**Review.** None, as there is no fix.

**Cost.** None.

**Known issue.** If a member's links to its hub and to several other nodes all lose large packets, its first large requests may get `UNKNOWN` though it has sound links to a majority. It then finds a way that works. Send them again with their tokens, and mend the MTU.
