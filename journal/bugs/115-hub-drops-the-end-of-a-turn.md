# 115. A hub drops the end of a turn while it holds its confirmation

**Status:** fixed

**Found by.** A developer who followed up [a suspicion](../suspicions.md) of the first readers.

**How it showed.** In the simulator, with `give_up_after_ms` below `turn_deadline_ms`, a transaction failed while its confirmation was on its way. Its objects stayed locked until the turn was revoked. No answer was wrong. It was not seen with the usual timing.

**Cause.** The confirmation and the report that gave the turn up came together. The hub took the second for that of a void turn.

**Fix.** The confirmation's record then ends the turn (`hub/turns/mod.rs::end_with_confirmation`).

**Test.** `a_turn_ends_at_once_if_its_transaction_fails_while_the_hub_holds_its_confirmation` in `crates/sim/tests/turns.rs`. Without the fix the next transaction waits for the revocation.

**Review.** Run, in the simulator, 400 times: such a turn among others with handoffs, some of which confirmed too, while the hub or the member died or a record was held.
No turn was revoked, and every answer agreed with the data. No confirmation there had writes. By reading, the values that are handed off include those.
A later reader switched the fix off, and saw its test fail.

**Cost.** None known.
