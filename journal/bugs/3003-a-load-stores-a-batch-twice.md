# 3003. A load stores a batch twice, over later writes

**Status:** fixed

**Found by.** A tester of tables, with a script.

**How it showed.** A loader's link was out for 11 s just as a batch committed. Another client changed one of its rows and removed one. The load then undid both, and returned 1 for 100 new keys. An import gave a queue's worker 10 jobs for 5.

**Cause.** Three loops repeated a transaction after `Unknown`, as setting values was thought harmless to repeat. It is not, where others write in between. `drop_index` repeated its first step likewise, and could drop an index that had been built again.

**Fix.** Each such step goes through `Harbor::once`, which gives it a token. A repeat that finds no receipt after the time for which tokens are kept writes nothing, and the job fails with `Unknown`. It costs a receipt for each batch. [The design](../loads.md) has the other options.

**Test.** `bug_3003_a_load_stores_each_batch_once_and_counts_it_once` and its two neighbours in `crates/harbor/src/records/tests.rs`, which lose the reply of each step in turn. Also `a_step_is_in_doubt_if_its_token_may_have_been_forgotten`.
