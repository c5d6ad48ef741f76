# 4005. An upgrade from format 31 on a full disk stops the node

**Status:** fixed

**Found by.** A tester of full disks, who started the new program on disks that [3030](3030-nobody-trims-a-store-after-seven-views.md) had filled.

**How it showed.** At each start the node ended with "cannot use the data directory: No space left on device". Nothing was lost.

**Cause.** The log of format 31 needs no copy, so the start asks for no room. But before its first write the node raises the format in `identity.toml`, by a draft that it then renames. The draft needs a block, and any error there stopped the node.

**Fix.** If the draft finds no room, the file is overwritten in place. Only the format's digits change, within one sector, so a power cut leaves the old text or the new. The node then runs as on any [full disk](../held-room.md). It costs nothing otherwise. A file that somebody has edited to another length still needs its draft, and so does any file where the file system copies on write.

**Test.** `bug_4005_an_upgrade_that_needs_no_copy_starts_on_a_full_disk` in `crates/cli/tests/operate/full_disks.rs`.
