# 3183. A hub expels a sound guest that scans as a view ends

**Status:** fixed

**Found by.** A tester who followed the leads of others, on real processes.

**How it showed.** Guests call `scan` in a loop while the view changes. About once in 20 views a hub logs "guest: sends what only members may", and closes the connection. The guest connects again, and no caller gets an error.

**Cause.** The member's `Asker` keeps its own copy of the session until the next poll. A question that is asked between `Unseated` and that poll is sent behind the guest's knock, which the hub takes for a breach.

**Fix.** A member tells its `Asker` that the session is over as it leaves the view, and not at the next poll.

**Cost.** None.

**Test.** `bug_3183_a_guest_may_scan_at_the_moment_that_it_loses_its_seat` in `crates/sim/tests/open_bugs/views.rs` fails without the fix.
