# 3166. One lost node makes a backup fail for good, if clients write faster than it fetches patches

**Status:** fixed

**Found by.** A tester of backups, on real processes.

**How it showed.** The hub was killed once as a backup began. All nine further attempts ended with "the cluster has dropped changes that it needs".

**Cause.** Once interrupted, a backup gave up a sound snapshot as soon as it fell behind the patches, though a first instalment that ends needs none.

**Fix.** The first instalment of each attempt goes on whatever becomes of the patches. It costs nothing.

**Test.** `bug_3166_an_instalment_that_has_all_needs_no_patches` in `crates/harbor/src/backup/archive/instalments.rs`.
