# 3069. `PUBSUB` says that a busy node's subscribers do not exist

**Status:** fixed

**Found by.** A tester of public reports and stock clients, at 4d2deb90.

**How it showed.** While a sound node worked through 30,000 messages, `PUBSUB NUMSUB` on another gave 0 for its subscriber.

**Cause.** The question was a message, which the relay found only behind its backlog. The asker gave up after 2 s, and answered without that node.

**Fix.** Questions are [letters](../redis-bounds.md#the-census), which wait behind no message. A silent node is asked again for 8 s of the asker's own service, which is as long as makes a node cut off. Only then is it struck off. If it is alive, it closes its subscribers when it learns that, so the count was true.

After a node with subscribers has died, the first `PUBSUB` takes 8 s, where it took 2. `CLIENT LIST` waits in the same way, but a node that it has left out closes nothing.

**Test.** `bug_3069_a_node_that_is_slow_to_answer_is_waited_for` and `subscribers_that_a_census_has_left_out_are_closed` in `crates/redis/tests/redis/census.rs`.
