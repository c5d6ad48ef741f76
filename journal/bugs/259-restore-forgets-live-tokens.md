# 259. `restore --overwrite` forgets tokens that the backup lacks

**Status:** fixed

**Found by.** A tester, at 6c73e848.

**How it showed.** There were 10,000 transactions with tokens, a backup, 10,000 more, and a restore over them. Of the later tokens, 22 then ran a second time.

**Cause.** The library's receipts share four million lists. A restore wrote the backup's list over the cluster's.

**Fix.** It adds the backup's receipts to the stored list, and spills results if need be (`api/receipts.rs`). A spilled result or a receipt of Redis is a key of its own. The stored one stays, unless its stamp shows that the backup's is later.

**Test.** `a_restore_keeps_the_tokens_that_share_a_list_with_one_of_the_backup` and `a_restore_keeps_the_later_use_of_a_token_that_has_a_key_of_its_own`, beside the code, each fail without their part of the fix.
The tester's script lost no token in 4 runs. If one of its three nodes had the old code and took steps of the restore, it lost 1 to 5.

**Review.** A second tester saw none of 10,000 tokens apply twice. But a Redis token whose name was used again after its time did, since the backup's receipt replaced the new one. That is mended too.

**Cost.** If another cluster's backup has used the same token, this cluster's receipt stays, with its own time. A restore reads each list that it writes. Below format 28, in which only a lone node restores, nothing spills: if two lists are together over 1 MiB, the cluster's is kept and the backup's is not.
