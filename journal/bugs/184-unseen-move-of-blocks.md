# 184. Where the kernel will not say where a file's blocks are, a defragmented log still loses writes

**Status:** fixed

**Found by.** A reader of the fix of [bug 117](117-defragmented-file-loses-writes.md).

**How it showed.** A node ran on an overlay over [a disk that forgets](../syncing.md#is-it-durable), in a sandbox that refuses `FIEMAP`. Its segment's blocks were moved, a write was acknowledged, and the power was cut. It came back with the older value.

**Cause.** A refusal was taken for an empty list of blocks. That equalled the last one, so no move was ever seen.

**Fix.** A write is synced in full unless the blocks are known to be where they were (`Handle::settle`). They are not known if the call fails, lists nothing, or calls a place unknown. Such writes go to a thread, so that the sync cannot hold up the loop.
A file system that will not say what it is counts as ext4.

**Test.** `a_write_outlasts_defragmenting_and_a_power_cut_where_the_kernel_hides_its_blocks` in `crates/cli/tests/operate/disks.rs` reads the older value without the fix.
`a_file_has_its_inode_changed_at_every_write_if_the_kernel_hides_its_blocks` in `crates/harbor/src/disk/tests.rs` needs no root, and failed too.

**Review.** A file system that names itself as another, such as FUSE or NFS, is trusted to honour `fdatasync`, whatever lies beneath it.
A tester refused `FIEMAP` on ext4, moved the blocks and cut the power, on 1 and 3 nodes. The old build lost 8 writes of 8, and this one none.

**Cost.** Where `FIEMAP` is refused on ext4 or an overlay, each write is synced twice, once with a commit of the journal. Elsewhere none. No format changes.
