# 866. A thawed guest makes distant clients starve

**Status:** open

**Found by.** A tester of guests.

**How it shows.** A waiting worker is frozen for 30 s, is thawed, and writes a busy key. A guest that is 150 ms away then waits four minutes for that key, with no error.

**Cause,** by reading. Probes that are answered after the thaw count as round trips of 30 s. `Resting::rest` sets the next visit, which all slow clients share, eight such trips ahead. Nothing takes that back.

**Proposed fix,** not tried. Bound each round trip in `SessionTable::note_lag`, and work the next visit out anew when a request leaves.

**Test.** `a_guest_that_was_frozen_holds_nobody_up_afterwards` in `crates/sim/tests/open_bugs.rs`.
