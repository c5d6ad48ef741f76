# 1556. A hostile guest can still hold others up, again and again

**Status:** open

**Found by.** A second reader, in what the fixes of [1205](1205-guest-keeps-objects-for-ever.md), [1206](1206-one-user-takes-all-seats.md) and [1319](1319-read-only-guest-can-hush-all-writers.md) left.

**How it shows.** [The manual](../../docs/guests.md#what-remains) lists the ways. Any user can make each writer of a key wait for about 30 s at each hub, hush all writers for 4 s, flood its hub, or use up the shares of its user's other guests.
One that may write can also queue slow transactions that claim to be a minute old, and its hushes are not rationed.

**Cause.** The hub bounds each hold, but not how often a user takes one, nor its rate of messages. It believes the age that a writer claims.

**Proposed fix,** not tried for lack of time. Give each user a share of the hub's time, and date requests at the hub.
By reasoning, the first would also delay the sound guests of that user, and the second would cost a guest its seniority at each change of hub.
An operator can now end it at once, by [changing the password](1650-changed-password-needs-a-restart.md).

**Test.** `a_read_only_user_cannot_hold_a_keys_writers_up_for_most_of_the_time` in `crates/sim/tests/guest_bounds.rs` is expected to fail. It shows only the first way.
