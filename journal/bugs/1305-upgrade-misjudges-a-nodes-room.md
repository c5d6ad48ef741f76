# 1305. An upgrade misjudges the room that a node needs

**Status:** fixed

**Found by.** The author of [the checks of room](../room.md), by reading.

**How it shows.** A node that is empty or far behind passes its check with too little room. So do all, if k falls because members are written off. If a write quorum has room, the others fill their disks and stop. If not, the upgrade waits, and the old release can no longer be started.

**Cause.** `Space::check_upgrade` knows only its own directory's size. The root's `room::check` knows the copy's, but comes after the directories are marked, and waits for no minority.

**Fix.** A short member is left out of the copy, by the rule of [1420](1420-rewrite-skips-a-late-report.md), so its disk does not fill. An empty node, which must mark its disk before it can learn anything, refuses to start without room for two segments.

**What stays.** If no write quorum has room, the upgrade waits, and names the members and what they need. That cannot be told at a node's start: k falls by a write-off, which comes after the nodes have met. Room, or the missing members, end the wait.

**Test.** `an_upgrade_does_not_fill_the_disk_of_an_emptied_node` in `crates/cli/tests/operate/old_directories.rs`, on real processes, shows the refusal. Leaving a member out is tested only with a removal's rewrite.
