# 1421. One node's catching up fills the disks of sound nodes

**Status:** open

**Found by.** A tester of the operator's tools, on real processes.

**How it shows.** Some disks are two thirds full, and smaller than the home's. A node is emptied, or has missed epochs. The checkpoint that catches it up fills those disks, and their nodes stop. The cluster may stop with them. Nothing is lost.

**Cause.** Members report their room only as a view begins, and only if it may rewrite or they are behind. So `Slice::measure` takes the home's room for everybody's.

**Proposed fix,** not tried. Have every member report its room in a live view, which [1304](1304-no-room-is-kept-on-the-disks.md) needs too.

**Test.** `one_nodes_catching_up_fills_no_other_disk` in `crates/sim/tests/log/room.rs` is expected to fail.
