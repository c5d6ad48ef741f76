# 867. Each further freeze holds others up for twice as long

**Status:** open

**Found by.** A tester of histories, and one of guests.

**How it shows.** A guest or member is frozen several times, less than 20 s apart, and works well in between. Others wait for its object for 0.2 s at first, and for 4.9 s at the sixth freeze.

**Cause,** by reading. `find_silent` in `hub/sessions.rs` doubles its patience at each fencing, for the sake of slow links. Prompt turns do not undo that.

**Proposed fix,** not tried. Forget the doublings once the member has shown a short round trip.

**Test.** `a_guest_that_is_frozen_again_and_again_holds_others_up_for_200_ms_each_time` in `crates/sim/tests/open_bugs.rs`.
