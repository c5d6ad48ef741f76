# 1150. A lone node may still serve an older copy that was put under it

**Status:** open

**Found by.** The fixes of [812](812-replaced-directory-loses-writes.md) and 1040, by reading.

**How it shows.** An operator puts an older copy under a running lone node. Its next start serves that copy, with no complaint, if the copy was written over the files in place; if the node was killed before it had looked; or if the copy came after the stop and the directory's parent is not writable.

**Cause.** The node notices by inodes, and must then leave its marks where the next start finds them.

**A fix.** For the first case, read `marks` back at each look, and compare it with what was written.

**Test.** `an_older_copy_that_is_written_over_a_running_nodes_files_is_not_served` is expected to fail. The other two cases have none.

**A fourth case** was seen on real processes by a tester of that fix, as its 1093. A start on the emptied directory, as systemd makes one, discards the handed marks, so a copy that comes later is served. They should be discarded only by a founding. It has no test.
