# 101. Old disks with old cluster files, from before the cluster grew, serve alone

**Status:** open

**How it showed.** A cluster grows from one node to three. The first node's disk and its cluster file are both put back to when it was alone. It starts before it hears the others, and serves old data.

**Cause.** It reads the same bytes as a one-node cluster that restarts, and that one must serve.

**Tried.** [No fix is possible](../founding.md#what-cannot-be-told) without a witness that is never put back. Every case in which a disk or a file shows anything newer is closed: see bugs [2](02-emptied-founder.md), [3](03-interrupted-add.md) and [4](04-reused-ids.md). Such a node now stops when it hears the cluster, and its log wins no cold start against nodes that it has never heard of. `add` could also refuse until every old host has the new file. That would not help a host that is put back as a whole, and is not built.

**Test.** `old_disks_with_old_files_do_not_serve_alone` in `crates/core/src/views/tests/founding.rs`, expected to fail. The model finds the same history.

**Cost.** None known.

**Known issue.** If all the members of an earlier, smaller cluster come back with both disks and cluster files from before it grew, they serve old data until they hear the rest, and what they acknowledge meanwhile is lost. Copy the newest `cluster.toml` to a host before you start it from a snapshot, or empty its data directory.
