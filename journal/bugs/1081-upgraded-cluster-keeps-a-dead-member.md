# 1081. An upgraded cluster keeps a dead member that the bound would let go

**Status:** limit

**Found by.** A tester of changes of members, on real processes at 3a34da86. It came with db2eca2d.

**How it shows.** A cluster grows from three to six under 370d2925, is upgraded, and loses a newcomer. That node is never evicted, and `status` gives no reason. A plain `cluster remove` is refused, though every founder stays. With the same history under format 30, the node is evicted.

**Cause.** Format 29 kept no earlier memberships, so `reckon_veterans` makes two safe estimates, and keeps the one that is better at the upgrade. Here that is all six with three to spare, which counts any leaver as a founder. The other, the founders with one to spare, would refuse too: it ignores that the stored `fewest` is 3 and that nobody was removed.

**What was mended.** Both estimates are kept, and the better one counts at each change. So a cluster that grew from three to five may now lose both newcomers. `status` names a member that the bound keeps from eviction, and says why.

**Why the rest cannot be.** Take two clusters that grew from three to six. In one the newcomers came together. In the other node 5 came first, and those four can start with three disks. Without node 5, two founders are a minority of five, and their old copies and the removed node would start a second cluster. So that removal must be refused. Format 29 stores `fewest` = 3 for both, and keeps only the last change and eight entries. The orders' numbers do not tell either, since joiners need not come in their order, and a later order renumbers them. So any upgrade that lets the first cluster do it lets the second. The proposed narrowing would have lost data there. [The manual](../../docs/limits.md#growth-before-an-upgrade) states the limit.

**Test.** `an_upgraded_cluster_of_six_keeps_a_newcomer_that_may_have_come_first` in `crates/core/src/views/tests/growth.rs` has both histories. It replaces a test that demanded the removal. `an_upgraded_cluster_of_five_may_remove_its_newcomers` needs both estimates.

**Three doubts of a tester,** and their answers.

- *Do both histories store the same?* `format_29_stores_the_same_whichever_joiner_came_first` gives one order for all three joiners, lets them come both ways, and restarts the cluster. Members, orders and generations are then equal. A restart drops Raft's entries, and a checkpoint the earlier epochs. Only counts of views and epochs differ, and any failure or write raises those too.
- *Other sizes?* `an_upgraded_cluster_refuses_just_the_removals_that_some_order_of_its_joiners_forbids` tries every removal after every growth from one to six founders. The upgrade refuses exactly those that some order of joining makes unsafe. At first it refused a few more, since it took the present size for an earlier one. If members were removed or written off before the upgrade, format 29 does not say who was a founder either, and the estimate is only shown to be safe.
- *Would old copies run the old program?* An image of a host or a container has it, and the promise covers those. A removed node may run anything.
