# 1304. No room is kept on the disks, so writes can stop every node

**Status:** open

**Found by.** The author of [the checks of room](../room.md), by reading.

**How it shows.** Ordinary writes and restores are taken until the disks are full. Equal disks fill together, and all their nodes stop. A rewrite can end so too, if another program takes the space after the check, or if nodes in separate containers each counted the same space. So can a checkpoint, on a disk with far less room than its home's, unless the view began with that member's restart or with a change of members. And a rewrite does not wait for every report, so a short member that reports late fills its disk.

**Cause.** Room is measured only before a rewrite or a checkpoint, and never reserved.

**Proposed fix,** not tried. Refuse writes that add data while room is short, as at the memory limit. Allocate a rewrite's segments before it begins.

**Test.** `writes_that_do_not_fit_on_the_disks_stop_no_node` in `crates/sim/tests/log/room.rs` is expected to fail. Restores and rewrites have no test, and were only read.
