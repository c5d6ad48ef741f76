# 1300. Some damage to the log's end still passes for a torn write

**Status:** fixed

**Found by.** The author of the fix of [811](811-pair-takes-damage-for-a-torn-write.md), by reading.

**How it shows.** The last acknowledged write is gone, and the cluster serves with no complaint. On one or two nodes that takes damage to both the write and the newest slot of `marks`. On three or more it takes damage to the very last record of more than a minority of disks. No write is promised to survive that, but its loss should be told.

**Cause.** The older slot of [the marks](../marks.md) does not know the last write. Larger clusters do not mark their writes.

**Fix.** At every size a member acknowledges an epoch only once it has marked it (`log/marking.rs`), and one write fills all slots. A hub marks what it has flushed for its lenders before it counts them.
A disk whose slots are all ruined counts as having lost the next epoch, until it has caught up. [The marks' entry](../marks.md) has the options. [Bug 1500](1500-lenders-have-no-marks-of-their-own.md) is what is left.

**Test.** `three_nodes_refuse_to_serve_if_their_last_write_is_damaged_on_every_disk` and `a_lone_node_refuses_to_serve_without_its_last_write_and_either_slot_of_its_marks` in `crates/sim/tests/log/damage.rs` failed before. Others beside them have lenders, and ruined marks.
`crates/core/tests/model/log_end.rs` checks the rule in every state of one to six members.

**Cost.** Every commit waits for two syncs in a row, where a cluster of three or more waited for one. Each disk writes 8 KiB more for each, or among lenders only the hub's. With syncs of 1 ms, a lone commit on three simulated nodes takes 3.0 ms, one more than before. It was not measured on real disks.
If `marks` is ruined on more than a minority at once, the cluster refuses to start though nothing may be missing.
