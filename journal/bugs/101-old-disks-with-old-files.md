# 101. Old disks with old cluster files, from before the cluster grew, serve alone

**Status:** fixed

**Found by.** The developer who mended bugs 2 to 4.

**How it showed.** A cluster grows from one node to three. The first node's disk and its cluster file are both put back to when it was alone. It starts before it hears the others, and serves old data.

**Cause.** It reads the same bytes as a one-node cluster that restarts, and that one must serve. The cluster had let it become a minority.

**Tried.** The cases in which a disk or a file shows the growth were closed first: see bugs [2](02-emptied-founder.md), [3](03-interrupted-add.md) and [4](04-reused-ids.md). The rest [cannot be told](../founding.md#what-cannot-be-told), and we long took that to mean that it could not be fixed.

**Fix.** [It is kept from arising.](../founding.md#the-rules) Every member stores an order to add before it takes effect, and a cluster grows to no more than twice the fewest nodes that could ever start it. Past that, the operator says that the old copies are destroyed, which is a condition of the first promise.

**Test.** `old_disks_with_old_files_do_not_serve_alone` and `a_member_that_misses_an_order_to_add_does_not_help_old_disks_to_serve` in `crates/core/src/views/tests/growth.rs`. Each fails without its rule. The leader asserts both rules of every view that it assigns.

**Cost.** Growing from 1 to 3 takes `--old-copies-destroyed`. Nobody joins beside a dead member, unless in its place. An `add` has a few more Raft entries.
