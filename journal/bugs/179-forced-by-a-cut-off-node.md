# 179. `force-start` gives its order to a node that is cut off

**Status:** fixed

**Found by.** A tester of the fixes for the operator's tools, at 25aef0bf.

**How it showed.** Four nodes of five answered the operator, but the highest was cut off from its peers. It became a cluster of one, removed the other four and served old data. The command said that it had removed only the dead one.

**Cause.** The command chose the highest id, whomever that heard, and reported only on the nodes that did not answer.

**Fix.** A node reports whom its census has, and a write-off of nobody makes it take one. The command asks one node after another, and chooses one that hears all that answer, or else the one that hears the most (`crates/admin/src/cluster/coordinator.rs`). If it misses a node that answers, nothing is forced (since [bug 204](204-half-caught-up-disks-pass-for-data.md), not even by a majority). Afterwards it names every node that was removed or left out.

**Test.** `a_start_is_not_forced_by_a_node_that_is_cut_off` and `a_start_is_not_forced_by_a_minority_that_misses_a_node_that_answers` in `crates/cli/tests/operate/membership.rs`. Both fail without the fix. The tester's script holds.

**Review.** A tester broke the first fix: two empty disks of three were a majority, so the start was forced without the only copy, whose node answered. Only disks with a log count now. `nor_by_a_majority_of_empty_disks` failed first, and the tester's script holds. Nobody else has read that mend.
A node whose disk hangs as it starts can make a minority's forced start refuse, until that node is stopped. A node that was cut off in the seconds after its census still forced a start alone: [bug 187](187-cut-off-after-its-order.md). A node of an older release reports no census; if all are such, the lowest id is told, unchecked.

**Cost.** One more field in a node's report. If no node hears all that answer, the search takes 3 s for each, and at most 30 s. A minority starts 3 s later.
