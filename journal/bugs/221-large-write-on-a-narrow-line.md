# 221. A large write over a narrow line is refused

**Status:** open

**Found by.** A tester of detours. The build before them does the same.

**How it showed.** A member had a line of 4 Mbit/s. Its `SET`s of 1 MB, which take 2 s on that line, took 4 to 7 s, and one got `UNKNOWN` at 8 s. That breaks promise 4: slow is not cut off. No data is at risk.

**Cause.** In the simulator: the hub hears nothing while the one packet is on its way, and fences the member after 150 ms. The record then comes too late, and is sent again.
The hub doubles its wait each time, so only the fifth attempt would pass. The lease runs out at the fourth, since a single packet does not count as a transfer. And the hub forgets the doubling after 20 s.

**Fix, in part.** An echo that has waited behind a large packet renews the lease, until the oldest open transaction has waited for four leases (`member/lease.rs`).
In the simulator, values that take up to 3.5 s on the line now commit, though some take 40 s.

**Left.** A hub never waits for more than 4.8 s, and the old value may have to cross the line first. Not built: a hub that waits as long as the last late record took.
It cannot tell a narrow line from a member that was paused, and all who want the same objects would wait with it.
A tester also saw such a member refuse small requests while others wrote two to ten times what its line carries. Most likely its grants queue behind its fragments of the log. The fix does not mend that.

**Test.** In `crates/sim/tests/black_holes.rs`, `a_member_on_a_narrow_line_keeps_committing_large_values` was expected to fail, and passes. `a_value_that_is_too_large_for_its_line_commits` and `a_member_on_a_narrow_line_refuses_nothing_for_the_writes_of_others` are expected to fail.
On real nodes the tester's two cases refused nothing.

**Review.** A tester attacked it, on no more than 15 nodes, and it held as documented. Its author's first version counted the renewals, but other signs of progress set that count back. `a_value_that_is_too_large_for_its_line_is_answered` guards the bound.

**Cost.** A value that can never pass is refused after about 35 s, where it took 15.

**Known issue.** A member whose line needs about 4 s or more for one value, such as 1 MB at 2 Mbit/s, may answer `UNKNOWN` or `TRYAGAIN` to a write of it, and to requests behind it, after up to 45 s, though it is with the majority. It may also refuse small requests while other nodes write more than its line carries. Send them again with their tokens, at a node with a wider line.
