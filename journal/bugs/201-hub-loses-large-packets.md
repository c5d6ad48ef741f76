# 201. A hub whose every link loses large packets keeps its roles for five views

**Status:** fixed

**Found by.** A developer, while testing the fix of [bug 169](169-link-loses-large-packets.md) on real nodes.

**How it showed.** The hub's interface dropped packets of over 1,400 bytes. Commits stopped for about 15 s, and members with sound links got `TRYAGAIN` or `UNKNOWN`. No data was at risk.

**Cause.** The log stalled, and the hub ended each view. Calls passed, so no probe showed a dead link. And the leader blamed nodes only for lost messages, so the same hub got each new view until the last fallback.

**Fix.** From the second failure in a row, a node that complains of a stall is blamed too, though less than for a lost message (`views/leader/fallback.rs`).

**Test.** `the_others_serve_if_every_link_of_their_hub_loses_large_packets` in `crates/sim/tests/black_holes.rs` failed first.

**Review.** A tester attacked it on real nodes, after the fix of [bug 215](215-sick-hub-ends-no-view.md). It held in 12 of 12 runs. With busier clients, healthy nodes still had one or two refusals in 5 of 14. That is part of [bug 237](237-pauses-beside-a-sick-minority.md).

**Cost.** If views stall for another reason, roles begin to move after two of them, and not five.
