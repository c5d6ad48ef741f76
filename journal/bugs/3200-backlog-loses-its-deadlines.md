# 3200. After a change of view, an overloaded cluster commits nothing for one deadline

**Status:** fixed

**Found by.** A tester of the system's limits, on real processes.

**How it showed.** 48 nodes are offered several times what they can do, with a deadline of 9 s, and commit 5,000 a second. The root is stopped in good order. For the next 9 s almost nothing commits. On 600 nodes a killed hub took the rate from 55,000 to 5,000 for 12 s. It may be a part of [2510](2510-thousand-nodes-collapsed-once.md).

**Cause.** Only a transaction's first request tells the hub its deadline (`member/txn.rs::ask`). After a lost session the whole backlog asks again, so the admission queue finds none of it late. It lets in the oldest, which miss their deadlines on the way.

**Fix.** A request has its deadline until the transaction's body has first run. So the hub again passes over those that are about to miss theirs.
One whose body has run still has none, so that its work is not wasted. Undeclared bodies all run before they first ask, so we expected a backlog of those to collapse as before. In the same test it did not.

**Cost.** After a stall, a transaction in the last quarter of its time goes behind newer ones, as it does with no stall.

**Test.** `bug_3200_an_overloaded_cluster_goes_on_committing_after_a_change_of_view` in `crates/sim/tests/open_bugs/backlogs.rs` fails without the fix.
