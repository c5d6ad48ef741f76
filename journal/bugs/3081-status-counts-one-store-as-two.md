# 3081. `status` counts one store as two

**Status:** fixed

**Found by.** A tester who followed up leads, on real processes at 4d2deb90.

**How it showed.** Five nodes had an address each, and three stores. Two stores were deleted under their members, and one member of each was restarted. `status` then said that any two of five stores could be lost. Without two, the cluster did not start.

**Cause.** A node took its store's id from the folder's inode, once. But it uses the store by its path, so it went on in the new folder under the old id. The hub also appointed a keeper for each id.

**Fix.** The id comes from the folder's path within its file system, which the table of mounts gives. That is the same from every container, and for a folder that is made again.

**Test.** `bug_3081_a_store_that_is_made_again_has_the_same_id` in `crates/harbor/src/disk/tests.rs`, and `a_folder_has_one_path_however_it_is_mounted` in `crates/harbor/src/os/mounts.rs`.
