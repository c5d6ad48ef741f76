# 1305. An upgrade misjudges the room that a node needs

**Status:** open

**Found by.** The author of [the checks of room](../room.md), by reading.

**How it shows.** A node that is empty or far behind passes its check with too little room. So do all, if k falls because members are written off. If a write quorum has room, the others fill their disks and stop. If not, the upgrade waits, and the old release can no longer be started.

**Cause.** `Space::check_upgrade` knows only its own directory's size. The root's `room::check` knows the copy's, but comes after the directories are marked, and waits for no minority.

**Proposed fix,** not tried. Learn the copy's size before any directory is marked, and leave a short member out until it has room.

**Test.** `an_upgrade_does_not_fill_the_disk_of_an_emptied_node` in `crates/cli/tests/operate/old_directories.rs` is expected to fail. It runs real processes. The fall of k was only read.
