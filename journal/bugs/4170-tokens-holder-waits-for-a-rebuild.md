# 4170. In a rebuild, the priority token's holder keeps its keys and the token

**Status:** open

**Found by.** The tester who found [4113](4113-reservations-pass-a-rebuild.md), by reading. The simulator then showed it.

**How it shows.** A body at its sixth retry has a key of a sound shard, and discovers one of the shard that is being rebuilt. Writers of the first key waited 30 s, until the rebuild ended. So would any other body that needs the token.

**Cause.** The token keeps writers from all that its holder has touched, until that commits. And its requests are urgent, so they do not wait outside the directory.

**Proposed fix,** not tried. Have the hub tell the holder to give the token back, and to ask again after the rebuild. The bound on retries holds only once failures stop, so that breaks no promise.

**Test.** `bug_4170_the_tokens_holder_holds_nothing_while_it_waits` in `crates/sim/tests/open_bugs/rebuilds.rs` is expected to fail.
