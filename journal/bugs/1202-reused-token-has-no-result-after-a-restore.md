# 1202. A token that was used before and after a backup has no result after the restore

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 259](259-restore-forgets-live-tokens.md) left.

**How it shows.** A token's name is used again after its time, at another node, and an older backup is restored over the cluster. Sending the token then gives an error in place of the later result. It is not applied again.

**Cause.** The two receipts are stamped by different monotonic clocks, which do not tell which is later.

**Proposed fix.** Record in the backup which cluster it is of. A receipt that this cluster holds is then never the earlier one.

**Test.** None that is expected to fail. `a_restore_gives_no_result_of_a_token_that_may_be_the_earlier_one`, beside the code, pins the error. Two nodes in one process did not show it.
