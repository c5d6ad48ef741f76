# 45. Suspended bodies keep all that they read, without bound

**Status:** fixed

**Found by.** A reader of the queues, and a reader of access control and input, at 86b2857.

**How it showed.** 150 scripts each read the same 24 MB, and then one key that they had not declared. Their node grew to 3.3 GB.

**Cause.** A body that discovers an object hands its turn back, which frees the hub's window. But its run keeps its values, and each grant is a fresh copy. So does a run whose turn is revoked, one that waits for the budget, and one that waits for its acknowledgement.

**Fix.** `admission/kept.rs` counts all four against eight windows, which is 128 MiB. A run for which there is no room is dropped, and starts over with all the objects that it had found. One that has sent its record only forgets its values.
The priority token's holder keeps its run, so the bound on retries holds.
A run that gave its objects up for want of a thread kept their values too. It now waits for the thread without them (`member/timing.rs::stand_aside`).

**Test.** `only_a_few_runs_keep_large_values_while_they_wait_for_another_object` in `crates/sim/tests/large_values.rs`. Without the fix all 30 runs are kept. The two reproductions no longer show: their nodes' peaks were 218 and 373 MB. The first did not end within its 95 s on a busy machine; with 60 clients all committed.
`runs_that_find_no_thread_do_not_keep_large_values`, beside it, failed on the simulator's check of the bytes that a node holds.

**Review.** A second reader ran 30 bodies of which every discovery drops the run, through a view change. Each came to the token, and kept the bound on retries (`a_new_view_asks_again_for_the_priority_token_a_few_at_a_time` in `wide.rs`). A run that is lost in another way stays counted until its transaction's next turn ends, which errs on the safe side.
Another read the change to `stand_aside`, and found nothing: a run with no values is always overdue, so its body never begins.

**Cost.** While a node's runs keep 128 MiB, each discovery by a body that has read more than 4 KiB costs it a retry, and the sixth takes the priority token. A record that is lost then costs a retry too.
