# 1206. One user's guests can take all of a hub's seats, snapshots and connections

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925.

**How it showed.** Other users' guests then find no room. One whose connection broke, and whose seat was lent again meanwhile, gets `Unknown` beside a working cluster. With few seats that happened in 21 of 2,000 random runs, with nobody hostile.

**Cause.** A hub knows a guest's rights, but not its user, so it shares nothing out. A kept seat goes to whoever asks when no other is free.

**Fix.** The hub knows each guest's user.
- **Seats.** When none is free, a user takes one from the user with most, if that has two more: a kept seat first. Otherwise it gets only its own kept seats, unless it has no seat at all. Fixed shares would have left seats unused.
- **Snapshots.** A user gets half of those that the others leave, and cannot read or end another's.
- **Connections.** If there are several users, each gets seven eighths of what the others leave.
- **Memory** is shared likewise: see [854](854-guests-waiters-take-a-gigabyte.md).

**Test.** `the_guests_of_a_read_only_user_leave_a_seat_for_a_writer` and `one_users_guests_leave_snapshots_for_others_and_cannot_touch_theirs` in `crates/sim/tests/guest_bounds.rs`, and the test in `crates/harbor/src/lines/passes.rs`.

**Cost.** One user's guests have 8 snapshots at a hub at once, not 16. More wait. At a full hub a guest may still lose its seat, and so get `Unknown`.

**What was left** is in [1556](1556-hostile-guest-still-delays-others.md) and [1970](1970-guest-that-may-write-delays-others.md).
