# 221. A large write over a narrow line is refused

**Status:** fixed

**Found by.** A tester of detours. The build before them does the same.

**How it showed.** A member had a line of 4 Mbit/s. Its `SET`s of 1 MB, which take 2 s on that line, took 4 to 7 s, and one got `UNKNOWN` at 8 s. That breaks promise 4: slow is not cut off. No data is at risk.

**Cause.** In the simulator: the hub hears nothing while the one packet is on its way, and fences the member after 150 ms. The record then comes too late, and is sent again.
The hub doubles its wait each time, so only the fifth attempt would pass. The lease runs out at the fourth, since a single packet does not count as a transfer. And the hub forgets the doubling after 20 s.

**Tried.** An echo that had waited behind a large packet renewed the lease. Values that took up to 3.5 s on the line then committed, though some took 40 s. That is gone again.

**Fix.** Bytes of an unfinished packet [count as progress](../link-progress.md#bytes-that-move), at both ends. And a hub sends such a member no more of the log until it has stored what it was sent, so its grants do not queue behind all that others write.

**Test.** In `crates/sim/tests/black_holes.rs`, `a_value_that_is_too_large_for_its_line_commits` and `a_member_on_a_narrow_line_refuses_nothing_for_the_writes_of_others`, which were expected to fail.
`a_narrow_line_carries_a_large_value_each_way_at_the_first_attempt` covers guests too. `nobody_waits_for_the_log_to_cross_the_narrow_line_of_another` guards the other side.

**Review.** None yet.

**Cost.** A member keeps its objects for as long as their values take to cross its line, and others who want them wait. It used to keep them for up to 4.8 s, again and again.
