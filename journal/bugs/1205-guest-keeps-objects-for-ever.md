# 1205. A hostile guest can keep objects from everybody else

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925.

**How it showed.** A guest with any password, even a read-only one, ignores recalls and goes on answering. Others never get its objects, or the priority token. It can also claim any age for its requests, and so pass queues.

**Cause.** `find_silent` in `crates/core/src/hub/sessions.rs` expels only those who say nothing. The hub believes a guest's own account of time.

**Fix.** `hub/guests/holds.rs` times what guests hold. The longest hold is twice the longest turn: 24 s by default.
- A guest that owes a recall or has the token for longer is fenced, and the token's transaction fails with `TimeLimit`.
- A turn that others wait for ends likewise. Extensions, or a line that seemed busy, could keep one for ever.
- Reservations are no longer renewed after that time.
- Whenever read-only guests have held others up for 5 s in all, their older requests go to the back of their queues. So neither their number nor the ages that they claim add to a writer's wait.

**Not built: barring the user.** A guest that gives everything back just in time would never be barred, while sound guests with the same password would be. Those who waited for a holder go first anyway, so a new connection gains nothing.

**Test.** `a_read_only_guest_that_ignores_its_time_limit_does_not_keep_a_key`, `a_guest_that_answers_and_ignores_a_recall_loses_the_object`, `a_guest_whose_line_stays_busy_loses_a_turn_only_if_others_wait_and_is_told` and `a_writer_does_not_wait_for_all_the_long_turns_that_read_only_guests_have_queued` in `crates/sim/tests/guest_bounds.rs`. The end of reservations has no test.

**Cost.** A sound guest gets `TimeLimit` if its line or its processor is so slow that it keeps others waiting for 24 s. A read-only guest takes no handoffs from itself. A busy hub with guests looks at all its turns five times a second.

**What was left** is in [1556](1556-hostile-guest-still-delays-others.md) and [1970](1970-guest-that-may-write-delays-others.md).
