# 1304. No room is kept on the disks, so writes can stop every node

**Status:** open

**Found by.** The author of [the checks of room](../room.md), by reading.

**How it shows.** Ordinary writes and restores are taken until the disks are full. Equal disks fill together, and all their nodes stop. A rewrite can end so too, if another program takes the space after the check, or if nodes in separate containers each counted the same space. So can a checkpoint, on a disk with far less room than its home's, unless the view began with that member's restart or with a change of members. And a rewrite does not wait for every report, so a short member that reports late fills its disk.

**Cause.** Room is measured only before a rewrite or a checkpoint, and never reserved.

**Tried.** Each member told its hub how large its log could grow. Writes that add data were refused, as at the memory limit, once no majority had room for the log's budget and a margin: about four times the data.
That refused a cluster whose disks were half empty, which `bug_861_a_rewrite_that_cannot_fit_waits_for_room_while_the_old_members_serve` forbids. And a look every 2 s came too late for this bug's own test. It was taken out.

**Proposed fix,** not tried. First let the log's budget shrink to the room, so that data need be refused only when that is nearly gone. Measure at each new segment. Allocate a rewrite's segments before it begins.

**Test.** `writes_that_do_not_fit_on_the_disks_stop_no_node` in `crates/sim/tests/log/room.rs` is expected to fail. Restores and rewrites have no test, and were only read.
