# 1722. One damaged record costs a salvaged list many intact items

**Status:** fixed

**Found by.** A tester of the operator's tools. 370d2925 has it too.

**How it showed.** One flipped bit cost a list 960 of 2,400 items, of which 940 were intact in other records.

**Cause.** A queue got only the leaves that its tree led to. An inner part that is full is never written again, so one record was the only way to them.

**Fix.** The stray leaves go where the tree has its first hole. Their counts of names tell the order in which they split off. That is their order in a queue that grows at one end, but for its first few leaves. In others they may be out of order, and a stray whose deletion was lost brings its items back, or doubles those that had moved to another leaf. The salvage names the list as damaged.

**Test.** `a_queue_loses_no_item_with_an_inner_part` in `crates/harbor/src/tree/mending.rs`.
