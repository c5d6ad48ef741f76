# 112. Any user can hold a node up by asking for the name of an object

**Status:** fixed

**Found by.** A developer who followed up [a suspicion](../suspicions.md) of the first readers.

**How it showed.** With 200 transactions open that each named a key of 1 MB, each search stopped the node for 0.1 s or more. `/api/key`, `/api/hot` and `/metrics` all search so.

**Cause.** The search hashed the names of all open transactions with the driver locked, and nothing bounds those.

**Fix.** After each millisecond it lets the node go on for one. A single transaction's names are still hashed at once, as they are when it is submitted.

**Test.** `a_node_commits_while_it_searches_many_transactions_for_the_name_of_an_object` in `crates/harbor/tests/library/overload.rs`. Without the fix nothing commits during a search.

**Review.** Run. Sixteen searches at once filled each other's pauses: a `SET` took 95 ms in place of 3. And they had all of the port's threads, so a viewer could keep `/health` waiting behind a hundred more.
The port now makes one search at a time. Without that, `a_readers_searches_for_names_do_not_keep_a_health_check_waiting` in `crates/cli/tests/operate/strangers.rs` waits for 85 of 100 searches.
A third reader read that repair. Every search of the port takes its turn, and one whose client has gone keeps the turn until it ends. Nothing was found. Each test was seen to fail without its rule.

**Cost.** A long search takes twice as long. `/metrics` waits for the searches that came before it.
