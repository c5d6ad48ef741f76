# 189. `restore --abort` says that there was nothing to abort, if its first answer is lost

**Status:** fixed

**Found by.** A tester of the operator's tools, as a lead.

**How it showed.** In a test, the same step of an abort was sent twice, as it is when a node dies before it answers. The second said that no restore was unfinished. So the operator would not learn that clients now see part of a backup.

**Cause.** The step reported what it found, and the first try had changed that.

**Fix.** The record of the last order also says whether it met a restore, and a repeat answers from that.

**Test.** `an_abort_whose_answer_was_lost_says_the_same_again` in `crates/harbor/src/http/backup/restore.rs`. It fails without the fix.

**Review.** A tester's proxy dropped the first answer, on real processes. The old build said that no restore was unfinished, and this one that it had aborted.

**Cost.** One more byte in that record.
