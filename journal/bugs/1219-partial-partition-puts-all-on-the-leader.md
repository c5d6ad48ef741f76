# 1219. A partial partition can put every role and all data on the leader

**Status:** open

**Found by.** A reader of the project's records at 370d2925. [The journal](../partial-partitions.md#still-weak) lists it as a weakness.

**How it shows.** Commits pause for 3 to 10 s. If only the leader then reaches everybody, it becomes the only hub and home, and a large cluster's data may not fit in its memory.

**Cause.** Roles go only to nodes that reach all the others directly, however few those are.

[Spreading](../spreading.md) has made it matter more, since a cluster may now hold many times what one node can. Under a memory limit that node takes no needless standbys, but it is still home to everything.

**Proposed fix.** Keep enough homes for the data, and reach them by routes.

**Tried.** Role holders need only reach each other, and hubs their own members. So we gave roles to a set of nodes that a probe had shown to reach each other, and the leader every member that its hub might not reach ([the patch](../../experiments/partners/partners.patch)).
This bug's test passed. But a new home then asks the old one for its shard across the cut, and waits 0.8 s before it turns to the log. The one pause grew from 3.3 to 4.1 s, and three tests of `partial_partitions.rs` failed, so it was taken out.
The view would have to say which nodes a home can copy from.
A second developer read the patch and left it out, with no new trial: it needs that change to views, and a search for all else that takes role holders to reach everybody.

**Test.** `the_data_stays_spread_though_only_the_leader_reaches_everybody` in `crates/sim/tests/weak_spots.rs` is expected to fail.
