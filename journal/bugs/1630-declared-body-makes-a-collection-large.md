# 1630. A declared body that makes a collection large may be run again

**Status:** open

**Found by.** A developer, while fixing [bug 72](72-declared-body-runs-again.md).

**How it shows.** A body declares a counter and a small queue, and pushes 1,000 items. A rival that is queued for the counter costs it its run. Its result is right.

**Cause.** It gives its turn back to lock the new parts. Only a body whose collection is large before it begins has firm reservations. By reading, there are three more ways:
- The priority token's holder outranks it. A `WATCH` turn on a large collection is such a holder.
- It drops a large collection, or spills a token's result, and meets an older body of its kind at the list that all share.
- It only declares that it reads the collection, and an older body of its kind writes a part that it has read.

**Tried.** Nothing tells beforehand that a body will make a collection large, and firm reservations for every declared body would end handoffs.
Nobody else can want a new part, so an [extension](../extensions.md) could fetch it. But that is only for turns of up to 4 KiB, and twice. We did not widen it.
The token's holder cannot simply wait: a firm body may be waiting for its reservations.

**Test.** `a_body_that_makes_its_declared_queue_large_is_not_run_again` in `crates/harbor/tests/library/collections.rs` is expected to fail.
