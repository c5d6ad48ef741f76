# 1746. Roles keep going to nodes whose data links flap

**Status:** fixed

**Found by.** The test of [670](670-faults-that-pass-a-call.md), in the simulator, once the fix of [1703](1703-missing-marks-pass-for-unwritten.md) had added a write to the first start and so changed its seed's course. It failed on 29 seeds of 100. It was not tried on real processes.

**How it showed.** Seven of 15 nodes have their data connections reset every millisecond, and the leader is among them. A view failed every 0.4 s for as long as that lasted, and the sound nodes refused. Nothing was lost.

**Cause.** There were two.
- A link counted as flapping after three breaks in 1.2 s. But most links are idle, and only a probe opens them, so they broke once in each probe: every 0.408 s. The probes thus named few of the sick nodes, and others each time.
- A sick leader gets no role, so it could never fall back on itself alone. But it gave way only after that last resort, or in a view that served.

**Fix.**
- A node counts breaks by the call, and not by the clock (`views/broken_calls.rs`). If a break has followed each of its last two calls on a data link, it reports that link as stuck. It goes on calling, so the verdict lasts as long as the fault. As ever, both ends must agree.
- A sick leader gives way when its last resort would be due (`views/leader/fallback.rs`), to a node that is not known to be sick.

**Options.** A longer window for flaps was not built. It would still depend on how often the leader probes, and a link that flaps is not called, so its verdict would lapse.

**Test.** `a_majority_serves_beside_several_nodes_whose_data_connections_keep_being_reset` in `crates/sim/tests/open_bugs.rs`, with its mark removed. The test beside it now runs 100 more seeds. With the first fix alone, 200 seeds of 200 passed, and the slowest served after 5.4 s.
`a_sick_leader_gives_way_when_only_the_last_resort_is_left` in `sick_nodes.rs` is for the second. Without that, such a fault let nothing commit for 30 s, on 12 seeds of 12.

**Cost.** No message more. A mended node may count as sick for one more probe, which is 4 s.
