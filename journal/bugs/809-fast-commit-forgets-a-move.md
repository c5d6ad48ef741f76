# 809. With ext4's fast commits, a power cut after defragmenting still loses writes

**Status:** fixed

**Found by.** A tester of the log and the disks, at 370d2925.

**How it showed.** On Linux 6.1 with `fast_commit`, `e4defrag` moved three nodes' open segments. Twenty writes were acknowledged, the power failed, and all were gone.

**Cause.** The fix of [bug 117](117-defragmented-file-loses-writes.md) touched the file and synced it, so as to commit the whole journal. A fast commit logs only that inode's own fields, and not the move.

**Fix.** A file whose blocks have changed gets [the full sync](../durable-writes.md), on every kernel. The `views` files and lent segments go through the same code.

**Test.** `a_write_outlasts_defragmenting_and_a_power_cut_though_fsync_commits_no_move` in `crates/cli/tests/operate/disks.rs`. Newer kernels are mended, so it feigns the flaw. The tester's script passes on a real 6.1.

**Cost.** On ext4, [a sync of the whole file system](../durable-writes.md#what-it-costs) whenever a file is made, grows or moves.
