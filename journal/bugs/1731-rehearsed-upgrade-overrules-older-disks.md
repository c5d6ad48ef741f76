# 1731. One disk of a rehearsed upgrade overrules the disks that await theirs

**Status:** fixed

**Found by.** A tester of the fix of [1700](1700-one-disk-of-another-branch-overrules-the-majority.md), of which it is a remainder.

**How it showed.** The disks of a cluster of 370d2925 are copied, and this release is started on the copies. The original goes on. At its own upgrade, one member of three, or of five, is given its copy, against the runbook. Every write since the copy is then gone, and `status` says "Healthy".

**Cause.** [A branch is proved by marks](../branches.md), and disks of formats before 30 have none.

**Fix.** An old disk's newest batch of its last live view stands in for its marks, and its Raft log gives the quorum. That counts only against an upgraded history, whose recovery has seen every such batch.
To refuse whenever most logs are of an older format would have been simpler. But a sound cluster can show that: one member of three was written off for the upgrade, and another is put back.

**Cost.** A node without marks keeps out of a cold start until its log is loaded, and so long counts as missing.

**Test.** `a_copy_that_has_rehearsed_the_upgrade_overrules_no_older_disks` in `crates/cli/tests/operate/open_bugs/copies.rs`.
