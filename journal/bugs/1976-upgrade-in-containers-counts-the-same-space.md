# 1976. An upgrade of nodes in containers counts the same free space for each

**Status:** fixed

**Found by.** The author of the fix of [1742](1742-containers-count-the-same-space.md), by reading.

**How it showed.** Nodes share a file system, and each sees only its own directory. There is room for one node's copy, but not for all. The upgrade goes ahead, so it may fill the disk. Nothing is lost.

**Cause.** A node checks its room as it starts, and reports it as its first view begins. It hears who shares its disk only later. Its hub tells it only of its own cell, so nodes of one machine in different cells never count each other. Before Linux 5.13, nor do those [with boot ids of their own](2112-containers-with-own-boot-ids-count-the-same-space.md).

**Fix.** A node that sees no other on its file system takes the room for its copy as it starts, in a file without a name. So the next one finds less, and refuses before it has changed anything. The file shrinks as the log grows, and goes once the node serves.

Nodes that see each other divide the free space as before, so that all refuse alike. Two groups of such nodes in two containers still count the same space. Their upgrade then waits for room, and no node stops.

**Test.** `bug_1976_an_upgrade_waits_for_room_for_all_nodes_that_share_a_disk_unseen` in `crates/cli/tests/operate/full_disks.rs`.
