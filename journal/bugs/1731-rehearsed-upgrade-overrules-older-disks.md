# 1731. One disk of a rehearsed upgrade overrules the disks that await theirs

**Status:** open

**Found by.** A tester of the fix of [1700](1700-one-disk-of-another-branch-overrules-the-majority.md), of which it is a remainder.

**How it shows.** The disks of a cluster of 370d2925 are copied, and this release is started on the copies. The original goes on. At its own upgrade, one member of three, or of five, is given its copy, against the runbook. Every write since the copy is then gone, and `status` says "Healthy".

**Cause.** [A branch is proved by marks](../branches.md), and disks of formats before 30 have none.

**Options.** Neither is built.

| Option | Verdict |
|---|---|
| Refuse if most members have logs of an older format, and the best log is upgraded | A sound cluster can show that: one member of three was written off for the upgrade, and another is put back. Its operator would be told to empty the only good disk |
| An old disk's witness is the progress in its labels, as in a salvage's `is_apart` | Sound, by reading. Such a node must then keep out of cold starts until its log is loaded. A label may lack the last epoch, so a single write could still go unnoticed |

**Test.** `a_copy_that_has_rehearsed_the_upgrade_overrules_no_older_disks` in `crates/cli/tests/operate/open_bugs/copies.rs`.
