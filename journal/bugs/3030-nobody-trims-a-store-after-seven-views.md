# 3030. After seven views nobody trims a store, and the disks fill

**Status:** fixed

**Found by.** A tester of stores, on real processes.

**How it showed.** Three nodes with stores held 60 MiB on disks of 248 MiB. After nine restarts, 127 MiB of overwrites stopped two of them for want of space, and they stopped again at each start. Any seven views did the same, such as those of seven flushes.

**Cause.** Only a keeper frees the files of a store. A member whose seven bookmarks were all in use named no store, so none was appointed. Its checkpoint wrote to its own directory, and counted on room that never came back.

**Fix.** A member always names its store, and says apart from that whether it wants a seat. A keeper that gets no packs is told of each trim, marks it, and frees what the log no longer needs. That costs one file of marks for each view, and two syncs for each trim. [A full disk no longer stops a node](../held-room.md) either.

**Test.** `bug_3030_a_store_is_trimmed_after_more_views_than_its_members_have_bookmarks` in `crates/sim/tests/log/full_disks.rs`.
