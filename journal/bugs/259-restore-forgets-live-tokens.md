# 259. `restore --overwrite` forgets tokens that the backup lacks

**Status:** fixed

**Found by.** A tester, at 6c73e848.

**How it showed.** There were 10,000 transactions with tokens, a backup, 10,000 more, and a restore over them. Of the later tokens, 22 then ran a second time.

**Cause.** The library's receipts share four million lists. A restore wrote the backup's list over the cluster's.

**Fix.** It adds the backup's receipts to the stored list, and spills results if need be (`api/receipts.rs`). A spilled result or a receipt of Redis is a key of its own.
If both sides have a receipt of one token, the later stays. Stamps of two clocks, as of two nodes, boots or releases, do not tell which that is, and wall clocks must not decide an answer.
So then the token's time begins again, and it keeps a result only if both receipts have the same.

**Test.** `a_restore_keeps_the_tokens_that_share_a_list_with_one_of_the_backup`, `a_restore_keeps_the_later_use_of_a_token_that_has_a_key_of_its_own` and `a_restore_gives_no_result_of_a_token_that_may_be_the_earlier_one`, beside the code, each fail without their part of the fix.
So does `a_restore_gives_no_reply_of_a_token_that_may_be_the_earlier_one` in `crates/redis/tests/redis/library.rs`.
The first tester's script lost no token in 4 runs. If one of its three nodes had the old code and took steps of the restore, it lost 1 to 5.

**Review.** A second tester saw none of 10,000 tokens apply twice. But a Redis token whose name was used again after its time did, since the backup's receipt replaced the new one.
The mend kept the stored receipt unless one clock showed it to be the older. A third tester restored two backups in turn, with uses of one token at two nodes: the first use's reply was given, and ended too soon, so the second applied twice. Hence the rule for two clocks.
A fourth tester restaged that case, which holds, as did Redis, Python and Rust with large results. Among about 30,000 reused tokens, in 6 runs with interrupted restores and kills, none had a wrong reply; the build before had about 4,200.
That tester found that an older release's receipt was always taken for the earlier one. It now falls under the same rule, and a fifth tester saw that case hold.

**Cost.** A token that was used twice, with two results and by two clocks, gets an error after such a restore until its time is over: `UnreadableResult`, or `ERR this token was used, but its receipt is unreadable`. A token that is unique, as the manuals ask, never does.
A restore reads each list that it writes. Below format 28, in which only a lone node restores, nothing spills: if two lists are together over 1 MiB, the cluster's is kept and the backup's is not.
