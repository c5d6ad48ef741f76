# 89. A restore with a host switched off fails, and leaves clients shut out

**Status:** fixed

**Found by.** A reader of the views and the operator's commands, at 86b2857.

**How it showed.** One host of three answered no call. The restore wrote its marker and then failed, so a cluster that had served refused everybody.

**Cause.** The command had to tell every node, and took only "connection refused" for stopped.

**Fix.** That of [bug 8](08-member-serves-half-a-restore.md). The command needs only one node that serves.

**Test.** `a_restore_needs_no_answer_from_a_member_that_is_down` in `crates/cli/tests/operate/backup.rs`.
Without the fix the restore fails for want of an answer. The first reproduction no longer shows.

**Review.** The [races of bug 7](07-restore-joins-another.md) paused or cut off a node at random moments of a restore. Restores went on to finish.

**Cost.** That of bug 8.
