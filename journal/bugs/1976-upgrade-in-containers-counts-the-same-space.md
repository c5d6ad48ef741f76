# 1976. An upgrade of nodes in containers counts the same free space for each

**Status:** open

**Found by.** The author of the fix of [1742](1742-containers-count-the-same-space.md), by reading.

**How it shows.** Nodes share a file system, and each sees only its own directory. There is room for one node's copy, but not for all. The upgrade goes ahead, so it may fill the disk. Nothing is lost.

**Cause.** A node checks its room as it starts, and reports it as its first view begins. It hears who shares its disk only later. Its hub tells it only of its own cell, so nodes of one machine in different cells never count each other. Before Linux 5.13, nor do those [with boot ids of their own](2112-containers-with-own-boot-ids-count-the-same-space.md).

**Proposed fix,** not tried. Nodes name their file systems as they greet each other, before they mark their directories.

**Test.** `an_upgrade_waits_for_room_for_all_nodes_that_share_a_disk_unseen` in `crates/cli/tests/operate/full_disks.rs` is expected to fail.
