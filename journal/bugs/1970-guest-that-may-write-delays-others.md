# 1970. A hostile guest that may write can hold others up, and any can flood its hub

**Status:** open

**Found by.** A second reader, as part of [1556](1556-hostile-guest-still-delays-others.md). It is what that fix left.

**How it shows.** [The manual](../../docs/guests.md#what-remains) lists the ways. A user that may write can make each writer of a key wait for about 30 s at each hub, again and again. It can queue slow transactions that claim to be a minute old, and its hushes are not rationed.
Any user can flood its hub, or use up the shares of its own other guests.

**Cause.** Only read-only users have a ration of holds. Nothing bounds a user's rate of messages, and the hub believes the age that a writer claims.

**Proposed fix,** not tried. Give each user a share of the hub's time, and date requests at the hub. The ration of 1556 does not carry over: sound writers rightly hold a busy key all the time.
An operator can end it at once, by [changing the password](1650-changed-password-needs-a-restart.md).

**Test.** `a_user_that_may_write_cannot_hold_a_keys_writers_up_for_most_of_the_time` in `crates/sim/tests/guest_bounds.rs` is expected to fail. It shows only the first way.
