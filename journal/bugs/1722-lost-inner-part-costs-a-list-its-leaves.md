# 1722. One damaged record costs a salvaged list many intact items

**Status:** fixed

**Found by.** A tester of the operator's tools. 370d2925 has it too.

**How it showed.** One flipped bit cost a list 960 of 2,400 items, of which 940 were intact in other records.

**Cause.** A queue got only the leaves that its tree led to. An inner part that is full is never written again, so one record was the only way to them.

**Tried, and undone.** All stray leaves went into the tree's first hole, ordered by their counts of names. That kept every item, nearly in order. But a stray may be one whose deletion was lost, so it [doubled items and brought popped ones back](1800-salvage-doubles-a-lists-items.md), which is worse. The code is in e42b685c.

**Fix.** A leaf's name tells which part it was split from, and when. That gives the order of the leaves that pushes at the back have made, [but not at the front](1960-salvaged-leaf-out-of-order.md).
A stray goes into the hole of a lost inner part if it stood between that hole's neighbours, which no pop can have passed, and if the parent's count has room.
Beside an end, that end must be no newer than the stray, and its tally must agree with the top.
All other strays are saved as a list of their own, `lost+found/N`, which the salvage names.

**Elsewhere.** A leaf that the tree does lead to may be old, and share items with a newer one. In a damaged list the older copies are set aside too.
So are old leaves on the garbage list, if the list has a hole: the random test found live items there.

**Options.** To take strays only if their count is exact fails on the first case, whose lost record also held new leaves. And in a steady queue, a dead leaf is as long as a lost one.

**Test.** `a_queue_loses_no_item_with_an_inner_part` in `crates/harbor/src/tree/mending/tests/mod.rs`, and the seeded `whichever_records_are_lost_no_item_is_doubled_or_thrown_away` in `queues.rs` beside it.

**Cost.** A salvaged backup may have keys that no client wrote. With several records lost, an old stray may bring back an item that was removed, as an old leaf may. An item that was rightly in a damaged list twice, from either side of a gap, may have its older copy set aside.
Items are told apart only by their values, so some doubles are missed. That is [2010](2010-salvaged-list-has-items-twice.md).

**Since then** [checksums](../salvage-by-checksums.md) have replaced this fix, and its cost.
