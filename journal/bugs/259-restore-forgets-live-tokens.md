# 259. `restore --overwrite` forgets tokens that the backup lacks

**Status:** fixed

**Found by.** A tester, at 6c73e848.

**How it showed.** There were 10,000 transactions with tokens, a backup, 10,000 more, and a restore over them. Of the later tokens, 22 then ran a second time.

**Cause.** The library's receipts share four million lists. A restore wrote the backup's list over the cluster's.

**Fix.** It adds the backup's receipts to the stored list, and spills results if need be (`api/receipts.rs`). Redis's receipts are keys of their own, and were not at risk.

**Test.** `a_restore_keeps_the_tokens_that_share_a_list_with_one_of_the_backup`, beside the code, fails without the fix.
The tester's script lost no token in 4 runs. If one of its three nodes had the old code and took steps of the restore, it lost 1 to 5.

**Review.** Not yet attacked.

**Cost.** A restore reads each list that it writes. Below format 28, in which only a lone node restores, nothing spills: if two lists are together over 1 MiB, the cluster's is kept and the backup's is not.
