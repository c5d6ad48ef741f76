# 1150. A lone node may still serve an older copy that was put under it

**Status:** open

**Found by.** The fixes of [812](812-replaced-directory-loses-writes.md) and 1040, by reading. It was not run.

**How it shows.** An operator puts an older copy under a running lone node. Its next start serves that copy, with no complaint, if the copy was written over the files in place; if the node was killed before it had looked; or if the copy came after the stop and the directory's parent is not writable.

**Cause.** The node notices by inodes, and must then leave its marks where the next start finds them.

**A fix.** For the first case, read `marks` back at each look, and compare it with what was written.

**Test.** None yet.
