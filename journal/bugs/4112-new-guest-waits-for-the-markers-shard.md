# 4112. A new guest can use no key while the marker's shard is rebuilt

**Status:** open

**Found by.** A tester of the core's transactions, on real processes.

**How it shows.** The home and the standby of the shard that would hold the restore marker are lost. A guest that then connects, or changes its hub, waited 7.8 s for a key of a sound shard, which was the whole rebuild. By reading, so does a node that restarts or has missed a view.

**Cause.** Such a process cannot know whether a restore has begun. So each of its transactions also reads the marker, until one has found none (`api/restore_check.rs`). By reading, a transaction with a token waits likewise, if its receipts lie in the lost shard.

**Proposed fix,** not tried. Let each view say whether a marker may exist, and have a newcomer read it only then. That decides who sees half a restore, so it needs care for views that are lost with their disks.

**Test.** `bug_4112_a_new_guest_needs_no_object_but_its_own_where_no_marker_was_ever_written` in `crates/harbor/src/api/flush/tests/open_bugs.rs` is expected to fail. A body that holds the marker's object stands for the rebuild, since the simulator has no such check, and real disks are too quick.
