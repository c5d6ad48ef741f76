# 1202. A token that was used before and after a backup has no result after the restore

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. It is what [bug 259](259-restore-forgets-live-tokens.md) left.

**How it shows.** A token's name is used again after its time, at another node, and an older backup is restored over the cluster. Sending the token then gives an error in place of the later result. It is not applied again.

**Cause.** The two receipts are stamped by different monotonic clocks, which do not tell which is later.

**Fix.** When a member has taken a backup, it lists the file's id in a hidden key (`backup/taken.rs`). A restore of any other backup takes it off. While it is listed, the cluster has gone on from that state, so its receipt is the later one.

**Options.** The cluster's id in the backup would not do. A cluster holds the earlier use if an older backup was restored into it, or its disks were put back.

**What remains.** Two clusters' uses have no order, and still give the error. So does a backup that a guest took, one that is not among the last 1,024, or one whose listing could not commit.

**Test.** `a_restore_keeps_the_reply_of_a_token_that_was_used_again_at_another_node` in `crates/redis/tests/redis/library.rs` fails without the listing. `a_restore_gives_no_result_of_a_token_that_may_be_the_earlier_one` covers the library, and now restores another backup before it demands the error.

**Cost.** A backup makes one read and one small write. It waits at most 5 s for each, and succeeds without them.

**What is left** is in [1559](1559-three-needless-errors.md).
