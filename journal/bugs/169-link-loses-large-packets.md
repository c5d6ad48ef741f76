# 169. A link that loses large packets leaves a member's request unanswered

**Status:** fixed

**Found by.** A tester of the fixes for elections, at c35bcdd5. 86b2857 does the same.

**How it showed.** The link between a member and its hub dropped packets of over 1,400 bytes. A `SET` of 5 kB at that member got no reply in 100 s, and the member got no other hub. No data was at risk.

**Cause.** The connection stuck, broke, and was made again. Attaching takes only small packets, so the lease was renewed and the request sent again, for ever. A probe's calls are small too, so no link seemed dead.

**Fix.** A member that has lost messages to its hub tests the link with 10 kB each way, once it hears the hub again. If that takes over 2.4 s, it ignores the hub until a test comes back (`link/black_holes.rs`).
The link is then plainly dead, and the rules for [partial partitions](../partial-partitions.md) apply. Meanwhile it tests every peer that it hears, so a node whose own interface is at fault counts as cut off, and does not try one hub after another.
A route's tests are as large. This only drops packets, so who may vote or count has not changed.

**Test.** `crates/sim/tests/black_holes.rs`: one link, either way or both; a hub that is the leader; and all links of one node. All three fail without the fix. The tester's script now gets its `OK` within 8 s.

**Review.** No second reader yet.

**Cost.** Two messages of format 28 have grown to 10 kB, and the fix works only from that format on. A node with that fault on all its links now refuses small requests too, and gives no vote. So if half the nodes have it, the cluster may refuse altogether, by reading.
A fault that strikes during a test costs the first packets after it has healed. A link between two plain members is not tested.
