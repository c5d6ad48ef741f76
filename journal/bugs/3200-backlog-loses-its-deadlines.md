# 3200. After a change of view, an overloaded cluster commits nothing for one deadline

**Status:** open

**Found by.** A tester of the system's limits, on real processes.

**How it shows.** 48 nodes are offered several times what they can do, with a deadline of 9 s, and commit 5,000 a second. The root is stopped in good order. For the next 9 s almost nothing commits. On 600 nodes a killed hub took the rate from 55,000 to 5,000 for 12 s. It may be a part of [2510](2510-thousand-nodes-collapsed-once.md).

**Cause.** Only a transaction's first request tells the hub its deadline (`member/txn.rs::ask`). After a lost session the whole backlog asks again, so the admission queue finds none of it late. It lets in the oldest, which miss their deadlines on the way.

**Proposed fix,** not tried. Send the deadline with every request of a transaction whose body has yet to run.

**Test.** `bug_3200_an_overloaded_cluster_goes_on_committing_after_a_change_of_view` in `crates/sim/tests/open_bugs/backlogs.rs` is expected to fail.
