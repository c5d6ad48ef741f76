# 4111. In a rebuild, calls that have missed their deadlines keep their places

**Status:** fixed

**Found by.** A tester of the core's transactions, on real processes.

**How it showed.** A shard is being rebuilt. 600 callers of one process use random keys, with a deadline of 0.1 s. After 2.3 s that process served no shard at all, until the rebuild ended. With no deadline it went on.

**Cause.** A failed transaction keeps its place until the hub has answered its request. `hub/abandoned.rs` looked for such requests everywhere but among those that await a rebuild. So they came to have all 8,192 places.

**Fix.** One function now takes requests out of all three places where they wait to be let in, both for a fencing and for those that are abandoned. And a hub that has been told of an abandoned request always comes back to search for it.

**Cost.** That search, once in a turn's deadline, also looks at each request that awaits a rebuild.

**Test.** `bug_4111_calls_that_have_missed_their_deadlines_give_their_places_back` in `crates/sim/tests/open_bugs/rebuilds.rs` fails without the fix.
