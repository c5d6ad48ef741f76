# 1421. One node's catching up fills the disks of sound nodes

**Status:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it shows.** Some disks are two thirds full, and smaller than the home's. A node is emptied, or has missed epochs. The checkpoint that catches it up fills those disks, and their nodes stop. The cluster may stop with them. Nothing is lost.

**Cause.** Members report their room only as a view begins, and only if it may rewrite or they are behind. So `Slice::measure` takes the home's room for everybody's.

**Fix.** Every member tells its hub its room all through a live view: at each segment, and else once a second, if it has changed (`log/space.rs`). Every checkpoint takes a third of the least room at most, and one that is under way is cut down if the room falls. The guess from the home's own disk is deleted.

**Test.** `one_nodes_catching_up_fills_no_other_disk` in `crates/sim/tests/log/room.rs`.

**Cost.** One member with very little room makes every checkpoint go in small slices, each of which walks the tables.
