# 866. A thawed guest makes distant clients starve

**Status:** fixed

**Found by.** A tester of guests.

**How it showed.** A waiting worker is frozen for 30 s, is thawed, and writes a busy key. A guest that is 150 ms away then waits four minutes for that key, with no error.

**Cause.** Probes that are answered after the thaw count as round trips of 30 s. `Resting::rest` sets the next visit, which all slow clients share, eight such trips ahead. Nothing takes that back.

**Fix.** `SessionTable::note_lag` counts no round trip as longer than 1.2 s, the slowest link that is waited for. In `Resting`, the first wait follows the requests that still rest. The next is worked out when a visit ends, from no more than the time that it really took.

**Elsewhere.** Members' round trips, and those of large grants on narrow lines, pass the same bound.

**Test.** `a_guest_that_was_frozen_holds_nobody_up_afterwards` in `crates/sim/tests/guest_bounds.rs`.

**Cost.** A client whose turns take over 1.2 s on its link gets a larger share of a hot object's time.
