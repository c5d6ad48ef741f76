# 1730. A copy that an older release has started overrules upgraded disks

**Status:** fixed

**Found by.** A tester of the fix of [1700](1700-one-disk-of-another-branch-overrules-the-majority.md).

**How it showed.** Copies of three disks were started five times by 370d2925, and took writes. The original was upgraded. Then one member was put back to its copy. After the next cold start every write since the copy was gone, and `status` said "Healthy".

**Cause.** A history of an older format forgets views. So a marked view that it did not name proved nothing.

**Fix.** Only views of format 30 are marked, and each of those writes its history in that format. So an older history has had none of them.

**Test.** `a_copy_that_an_older_release_has_started_overrules_no_upgraded_disks` in `crates/cli/tests/operate/open_bugs/copies.rs`.
