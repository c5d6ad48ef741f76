# 101. Old disks with old cluster files, from before the cluster grew, serve alone

**Status:** open

**Found by.** The developer who mended bugs 2 to 4.

**How it showed.** A cluster grows from one node to three. The first node's disk and its cluster file are both put back to when it was alone. It starts before it hears the others, and serves old data.

**Cause.** It reads the same bytes as a one-node cluster that restarts, and that one must serve.

**Tried.** [No fix is possible](../founding.md#what-cannot-be-told) without a witness that is never put back. The cases in which a disk or a file shows that they may be a minority are closed: see bugs [2](02-emptied-founder.md), [3](03-interrupted-add.md) and [4](04-reused-ids.md). Such a node now stops when it hears the cluster's leader, or the rest ask it for a cold start with an earlier log, and its log wins no cold start against nodes that it has never heard of. `add` could also refuse until every old host has the new file. That would not help a host that is put back as a whole, and is not built.

**Test.** `old_disks_with_old_files_do_not_serve_alone` in `crates/core/src/views/tests/founding.rs`, expected to fail. The model finds the same history.

**Review.** The proof was read, and holds. Its claim that any sign of something newer makes the old members wait did not, and is now [said exactly](../founding.md#what-cannot-be-told). Nor did every such node stop when it heard the rest: see [bug 4](04-reused-ids.md).

**Cost.** None known.

**Known issue.** If enough members of an earlier, smaller cluster to start it come back with both disks and cluster files from before it grew, they may serve old data, and what they acknowledge is lost; for disks below format 28, only the first member's file is heeded. Copy the newest `cluster.toml` to a host before you start it from a snapshot, or empty its data directory.
