# 1300. Some damage to the log's end still passes for a torn write

**Status:** open

**Found by.** The author of the fix of [811](811-pair-takes-damage-for-a-torn-write.md), by reading.

**How it shows.** The last acknowledged write is gone, and the cluster serves with no complaint. On one or two nodes that takes damage to both the write and the newest slot of `marks`. On three or more it takes damage to the very last record of more than a minority of disks. No write is promised to survive that, but its loss should be told.

**Cause.** The older slot of [the marks](../marks.md) does not know the last write. Larger clusters do not mark their writes.

**Proposed fix,** not tried. Write both slots before the acknowledgement, at every size. That costs further syncs for each commit.

**Test.** `three_nodes_refuse_to_serve_if_their_last_write_is_damaged_on_every_disk` and `a_lone_node_refuses_to_serve_without_its_last_write_and_either_slot_of_its_marks` in `crates/sim/tests/log/damage.rs` are expected to fail. It was seen only in the simulator.
