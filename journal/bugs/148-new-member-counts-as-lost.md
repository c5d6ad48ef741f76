# 148. A new member counts as a lost disk

**Status:** fixed

**Found by.** A tester of the operator's tools, once in some fifty random changes of members.

**How it showed.** A cluster grew from three to four. At that moment one node died for good, and two restarted. It refused for ever, with "2 of 4 members have lost their disks", though only one had. `write-off` did not help.

**Cause.** A disk is marked when a hub first answers its node. A new member that got no answer in the view that added it was marked in the next, as lacking all of that view.
The excuse for a member that dies while joining held only after a restart. The random runs count every newcomer as an emptied disk until it has caught up, and so never drew this.

**Fix.** That of [bug 147](147-emptied-twice-started-node.md): a node's first disk has lost nothing, however late it is marked.

**Test.** `a_new_member_that_no_hub_has_greeted_is_not_counted_as_a_lost_disk` in `crates/sim/tests/log/recovery.rs`. Without the fix the cluster refuses in the same words. The tester's run cannot be replayed.
With the fix, 82 more of its random changes passed. So did 1,500 fresh seeds of a simulator that was changed, for that trial only, not to count newcomers as emptied.

**Review.** A tester ran 55 adds with a joiner that was cut off or slow, and then killed the old members and emptied one. All served with all their data, where a2ed5d7 was stuck in 4 of 6.

**Cost.** None beyond that bug's.
