# 169. A link that loses large packets leaves a member's request unanswered

**Status:** open

**Found by.** A tester of the fixes for elections, at c35bcdd5. 86b2857 does the same.

**How it showed.** The link between a member and its hub dropped packets of over 1,400 bytes. A `SET` of 5 kB at that member got no reply in 100 s, and the member got no other hub. No data was at risk.

**Cause.** The connection stuck, broke, and was made again. Attaching takes only small packets, so the lease was renewed and the request sent again, for ever. A probe's calls are small too, so no link seemed dead.

**Tried.** A member that had lost messages to its hub tested the link with 10 kB each way, and ignored the hub while that was overdue. Meanwhile it tested every peer. The link was then plainly dead, and the script got its `OK` within 8 s.
**That fix is undone** (it was f3934fe), since it caused a worse bug: see the review. The next to try is to test only after a large frame to the same process has twice gone unacknowledged, on the data lane, and never to ignore a vote.

**Test.** In `crates/sim/tests/black_holes.rs`, `a_member_whose_link_to_its_hub_loses_large_packets_gets_another`, `a_member_whose_hub_is_the_leader_gets_around_such_a_link_too` and `a_member_whose_every_link_loses_large_packets_refuses_and_the_others_carry_on` are expected to fail.
Beside them, one guards against what the first fix broke.

**Review.** A tester ran clusters whose links all lost large packets, with clients that sent only small ones. After one restart of the hub, the tests of links made every node ignore every other, in 7 runs of 7. Without the fix such a cluster serves. The tests also choked links of 64 kbit/s.
The tester saw the bug itself on a route too, whose second hop lost large packets.

**Cost.** None.

**Known issue.** If the link between a member and its hub loses large packets and passes small ones, as with a wrong MTU, a large request at that member is never answered, and `status` shows nothing. Mend the MTU, or send that request to another node.
