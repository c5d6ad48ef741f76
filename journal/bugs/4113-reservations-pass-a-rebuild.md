# 4113. In a rebuild, an undeclared body keeps sound keys locked

**Status:** fixed

**Found by.** A tester of the core's transactions, on real processes.

**How it showed.** A shard is being rebuilt. Undeclared bodies add to a busy key of a sound shard, and then to random keys. Others who wanted only the busy key waited 7.6 s, until the rebuild ended. With declared keys they waited 0.02 s.

**Cause.** A hub keeps a request for a lost object out of the directory only if it is not urgent (`hub/requests.rs::take_request`). A body that has strayed and met a conflict asks with reservations, which is urgent. So it held its other objects while it waited.

**Fix.** Reservations no longer make a request urgent if it wants an object of such a shard. It waits outside like any other, and its reservations end. The token's holder still does not: that is [4170](4170-tokens-holder-waits-for-a-rebuild.md).

**Cost.** Such a body may lose one more run after the rebuild.

**Test.** `bug_4113_a_body_with_reservations_holds_nothing_while_it_waits` in `crates/sim/tests/open_bugs/rebuilds.rs` fails without the fix.
