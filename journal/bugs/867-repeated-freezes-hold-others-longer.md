# 867. Each further freeze holds others up for twice as long

**Status:** fixed

**Found by.** A tester of histories, and one of guests.

**How it showed.** A guest or member is frozen several times, less than 20 s apart, and works well in between. Others wait for its object for 0.2 s at first, and for 4.9 s at the sixth freeze.

**Cause.** `find_silent` in `hub/sessions.rs` doubles its patience at each fencing, for the sake of slow links. Prompt turns do not undo that.

**Fix.** A turn whose round trip was short sets the doublings back, for members too. An echo does not, since a line that is too narrow for a grant still carries probes.

**Test.** `a_guest_that_is_frozen_again_and_again_holds_others_up_for_200_ms_each_time` in `crates/sim/tests/guest_bounds.rs`.

**Cost.** A process that often stalls for over 200 ms, and is prompt in between, is fenced each time.
