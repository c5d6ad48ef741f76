# 10. The log follows a moved symlink out of the locked directory

**Status:** fixed

**Found by.** A reader of the libraries, at 86b2857.

**How it showed.** A deployment moved a symlink in the data path while the node ran. The next segment was made in another directory. After a restart, 20 of 21 acknowledged writes were gone.

**Cause.** The lock was held on a handle, but files were made, renamed and removed by path.

**Fix.** Every file in the directory is reached through the locked handle, with `openat` and its kin: the log, the `views` files, `identity.toml`, and the configuration of `Harbor::open`. That covers a renamed directory too.

**Test.** `files_stay_in_the_locked_directory_when_its_path_leads_elsewhere` in `crates/harbor/src/disk/tests.rs`. Without the fix two files land in the other directory. The reproduction no longer shows.

**Review.** A second reader looked for every use of the data path that is left, the founder's mark included. Only messages, the free space in the metrics and the syncs of the parents use it. By reading.

**Cost.** None known.
