# 1461. A guest's backlog on one key holds up its other transactions

**Status:** fixed

**Found by.** A tester of guests. The fix of [870](870-guest-with-wide-waiters-is-expelled.md) caused it, and it was never released.

**How it showed.** A guest queues 1,500 transactions of 60 keys behind a slow body. Its read of an idle key then takes 3 s.

**Cause.** A guest kept its narrow transactions to 65,536 objects at once. One key's share of the places could fill that.

**Fix.** The window has no bound until [the hub is short of room](1460-burst-of-guests-is-refused.md).

**Test.** `a_guests_backlog_on_one_key_does_not_hold_up_its_other_transactions` in `crates/sim/tests/guest_bounds.rs`.

**Cost.** While the hub is short of room, a backlog still holds up its guest's other transactions.
