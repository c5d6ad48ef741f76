# 870. A guest with many wide waiters is expelled without end

**Status:** open

**Found by.** A tester of guests.

**How it shows.** 2,500 waiters declare 1,000 keys each. Their bodies run 60,000 times in 20 s, though nothing changes, and no caller gets an error.

**Cause,** by reading. `check_memory` in `hub/guests/filter.rs` closes the line at 128 MB. The guest does not know the limit, so it dials again and asks for the same.

**Proposed fix,** not tried. Let the guest keep to the limit, and fail the waiter that would pass it.

**Test.** `a_guest_with_too_many_waiters_comes_to_rest` in `crates/sim/tests/open_bugs.rs`.
