# 169. A link that loses large packets leaves a member's request unanswered

**Status:** fixed

**Found by.** A tester of the fixes for elections, at c35bcdd5. 86b2857 does the same.

**How it showed.** The link between a member and its hub dropped packets of over 1,400 bytes. A `SET` of 5 kB at that member got no reply in 100 s, and the member got no other hub. No data was at risk.

**Cause.** The connection stuck, broke, and was made again. Attaching takes only small packets, so the lease was renewed and the request sent again, for ever. A probe's calls are small too, so no link seemed dead.

**Tried.** A member that had lost messages to its hub tested the link with 10 kB each way, and ignored the hub while that was overdue. Meanwhile it tested every peer.
**That fix is undone** (it was f3934fe), since it caused a worse bug: see the review.

**Fix.** A member whose probe of its hub is overdue tests ways through other nodes, with a few bytes each. Once its session is lost anyway, it takes a *detour* by one that has answered (`member/stalls.rs`).
Only the data lane goes that way, nobody is ignored, and no view ends. It works around a hop of a route too. [The journal](../partial-partitions.md#detours) has the rules.
If no way carries the request, the member refuses it, once three stalls in a row have lasted as long as the lease.

**Test.** `crates/sim/tests/black_holes.rs`. Its first three tests were expected to fail. Five new ones fail without the fix too: they lose the node between in six ways, spoil a route's hop, and leave no way at all.
One guards against what the first fix broke.

**Review.** Of the first fix: a tester ran clusters whose links all lost large packets, with clients that sent only small ones. After one restart of the hub, the tests of links made every node ignore every other, in 7 runs of 7.
They also choked links of 64 kbit/s. The tester saw the bug itself on a route too, whose second hop lost large packets.
Of the detours, by their author on real nodes: a member all of whose links lost large packets got a turn by each detour, and its hub waited twice as long for each, so that others waited 4 s.
A hub now forgets that doubling when the link loses messages or the way changes, and a member takes only three detours in a streak, or since bug 219 one by each way (`a_member_whose_every_detour_fails_does_not_keep_holding_the_others_up`).
Links of 64 kbit/s to 1 Mbit/s did as well as before.
A tester then found no duplicate and no reordering in 51 runs with 314,000 transactions. One bad link was bypassed in about 3 s, and a cluster mixed with 86b2857 held under TLS.
But detours made a narrow line worse ([bug 218](218-detours-on-a-narrow-line.md)), and three of them barred any more ([bug 219](219-three-detours-then-refusals.md)).
A tester of the core, at 9458b94e, found a member that refused for good because it could open no data connection to its new hub, while an old control connection lived on. Detours mend that too: on real nodes it serves after 3 s.
Its test is `a_member_that_has_no_data_link_to_its_next_hub_takes_a_detour` in `crates/sim/tests/sick_nodes.rs`.

**Cost.** Changes to two messages of format 28, and detours work only from that format on. The first large request waits about 3 s. A member on a detour pays a second hop, and probes its hub every 0.4 s.
Where no way carries a request, its refusal may take two leases, and small requests that wait behind it are refused with it.
If it is the hub whose every link loses large packets, no detour helps. That was [bug 201](201-hub-loses-large-packets.md).
