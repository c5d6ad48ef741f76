# 224. One node of an older release makes a forced start drop a slow survivor's log

**Status:** fixed

**Found by.** A tester of the fix of [bug 202](202-forced-view-does-not-wait.md).

**How it showed.** Two disks of three were emptied, and one of those nodes ran 86b2857. The third had every write, and was 300 ms slower. `force-start` succeeded, and 0 of 200 keys were left, in 4 runs of 4.

**Cause.** It is the root that waits for the survivors, and the old node was the root.

**Fix.** `force-start` refuses while a node that does not speak format 28 answers beside one that does, and names it (`crates/admin/src/cluster/coordinator.rs`).

**Test.** `no_start_is_forced_while_an_older_release_answers_beside_a_newer`, in that file. It tests the rule, and runs no old program. In the tester's script, the command now refuses.

**Review.** Not yet attacked.

**Cost.** In the middle of an upgrade, the old nodes need the new program before a start is forced. Old nodes still have bug 202 where the command does not check:
if all are old, if one starts after the order, or if the order comes from the library's `force_start`.
