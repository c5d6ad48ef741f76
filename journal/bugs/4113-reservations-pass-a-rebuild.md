# 4113. In a rebuild, an undeclared body keeps sound keys locked

**Status:** open

**Found by.** A tester of the core's transactions, on real processes.

**How it shows.** A shard is being rebuilt. Undeclared bodies add to a busy key of a sound shard, and then to random keys. Others who wanted only the busy key waited 7.6 s, until the rebuild ended. With declared keys they waited 0.02 s.

**Cause.** A hub keeps a request for a lost object out of the directory only if it is not urgent (`hub/requests.rs::take_request`). A body that has strayed and met a conflict asks with reservations, which is urgent. So it held its other objects while it waited.

**Proposed fix,** not tried. Let such a request wait outside too.

**Test.** `bug_4113_a_body_with_reservations_holds_nothing_while_it_waits` in `crates/sim/tests/open_bugs/rebuilds.rs` is expected to fail.
