# 221. A large write over a narrow line is refused

**Status:** open

**Found by.** A tester of detours. The build before them does the same.

**How it showed.** A member had a line of 4 Mbit/s. Its `SET`s of 1 MB, which take 2 s on that line, took 4 to 7 s, and one got `UNKNOWN` at 8 s. That breaks promise 4: slow is not cut off. No data is at risk.

**Cause.** In the simulator: the hub hears nothing while the one packet is on its way, and fences the member after 150 ms. The record then comes too late, and is sent again.
The hub doubles its wait each time, so only the fifth attempt would pass. The lease runs out at the fourth, since a single packet does not count as a transfer. And the hub forgets the doubling after 20 s.

**Tried.** Nothing yet. The hub could wait as long as the last late record took, at a cost to those who want the same objects. Or the driver could report the bytes of a packet as they come.

**Test.** `a_member_on_a_narrow_line_keeps_committing_large_values` in `crates/sim/tests/black_holes.rs` is expected to fail.

**Review.** None, as there is no fix.

**Cost.** None.

**Known issue.** A member whose line needs about 2 s for one value, such as 1 MB at 4 Mbit/s, may answer `UNKNOWN` or `TRYAGAIN` to a write of it, and to requests behind it, though it is with the majority. Send it again with its token, or write large values at a node with a wider line.
