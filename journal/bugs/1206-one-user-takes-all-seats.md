# 1206. One user's guests can take all of a hub's seats, snapshots and connections

**Status:** open

**Found by.** A reader of the project's records at 370d2925. [The manual](../../docs/guests.md) warns of it.

**How it shows.** Other users' guests then find no room. One whose connection broke, and whose seat was lent again meanwhile, gets `Unknown` beside a working cluster. With few seats that happened in 21 of 2,000 random runs, with nobody hostile.

**Cause.** A hub knows a guest's rights, but not its user, so it shares nothing out. A kept seat goes to whoever asks when no other is free.

**Proposed fix.** Give each user a share, and lend a kept seat only to the same user.

**Test.** `the_guests_of_a_read_only_user_leave_a_seat_for_a_writer` in `crates/sim/tests/weak_spots.rs` is expected to fail. It shows the seats.
