# 1722. One damaged record costs a salvaged list many intact items

**Status:** open

**Found by.** A tester of the operator's tools. 370d2925 has it too.

**How it showed.** One flipped bit cost a list 960 of 2,400 items, of which 940 were intact in other records.

**Cause.** A queue got only the leaves that its tree led to. An inner part that is full is never written again, so one record was the only way to them.

**Tried, and undone.** All stray leaves went into the tree's first hole, ordered by their counts of names. That kept every item, nearly in order. But a stray may be one whose deletion was lost, so it [doubled items and brought popped ones back](1800-salvage-doubles-a-lists-items.md), which is worse. The code is in e42b685c.

**Proposed fix,** not tried. Take strays only for a missing inner part, and only if they have exactly as many items as its parent counts.

**Test.** `a_queue_loses_no_item_with_an_inner_part` in `crates/harbor/src/tree/mending.rs` is expected to fail.
