# 1205. A hostile guest can keep objects from everybody else

**Status:** open

**Found by.** A reader of the project's records at 370d2925. [The manual](../../docs/guests.md) warns of it.

**How it shows.** A guest with any password, even a read-only one, ignores recalls and goes on answering. Others never get its objects, or the priority token. It can also claim any age for its requests, and so pass queues.

**Cause.** `find_silent` in `crates/core/src/hub/sessions.rs` expels only those who say nothing. The hub believes a guest's own account of time.

**Proposed fix.** Time recalls, the token and ages at the hub. Expel a guest that is overdue, and bar its user for doubling times.

**Test.** `a_read_only_guest_that_ignores_its_time_limit_does_not_keep_a_key` in `crates/sim/tests/weak_spots.rs` is expected to fail. It shows the token.
