# 1746. Roles keep going to nodes whose data links flap

**Status:** open

**Found by.** The test of [670](670-faults-that-pass-a-call.md), in the simulator, once the fix of [1703](1703-missing-marks-pass-for-unwritten.md) had added a write to the first start and so changed its seed's course. Seeds 1 to 7 pass. It was not tried on real processes.

**How it shows.** Seven of 15 nodes have their data connections reset every millisecond, and the leader is among them. A view fails every 0.4 s for as long as that lasts, and the sound nodes refuse. Nothing is lost.

**Cause,** as far as the trace was read. Each view gives a role to a sick node again, and its peers complain at once. The probes name only a few of the links that flap, so they do not show those nodes to be sick. And a failure that dead links explain blames nobody (`views/leader/fallback.rs`). Why the leader never gives way was not traced.

**Tried.** Nothing yet.

**Test.** `a_majority_serves_beside_several_nodes_whose_data_connections_keep_being_reset` in `crates/sim/tests/open_bugs.rs` is expected to fail.
