# 39. One call that overflows its stack kills hub after hub

**Status:** fixed

**Found by.** A reader of the libraries, at 86b2857.

**How it showed.** One bad call ended two nodes of three. With a deadline, and sent again as the documents advise, it ended four of seven.

**Cause.** A call that ends its hub is then run by its caller, and ends that too. Two nodes are a majority of three. And if its deadline passed first, the caller lived, and offered the next try to the next hub.

**Fix.** A hub runs calls only while a majority and two more members answer and have caught up. A member whose call fails after it may have ended a hub does not offer that procedure for a minute.
Such a call can still end one hub besides its caller, as [the promises](../../docs/promises.md#procedures) say.

**Test.** `a_hub_runs_calls_only_while_the_cluster_can_lose_both_it_and_their_caller` and `a_call_that_fails_as_its_hub_dies_is_not_offered_to_the_next_when_it_is_sent_again` in `crates/sim/tests/procedures.rs`. Without the fix, each sees a hub run the call. The reproduction no longer shows.
Four tests in `crates/harbor/tests/library/procedures.rs` need a hub that runs calls. They now start five nodes in place of three, and are otherwise as they were.

**Review.** Read, and the tests run. Random runs still host calls, send them home and find their results in the log (seeds 0 to 99).
`a_procedure_with_a_token_waits_like_a_closure` had three nodes, and so no longer reached a hub. It has five now.
Later run, in the simulator: each hub that ran a call died of it, and the call was sent again, in clusters of 3 to 9 with any minority down. One hub died at most, and only if it and the caller could be spared.

**Cost.** Speed. Calls never move in a cluster of four or fewer, nor in one of five or six with a member down. They are then as fast as closures. After a failover, a member whose calls missed their deadlines runs that procedure itself for a minute.
