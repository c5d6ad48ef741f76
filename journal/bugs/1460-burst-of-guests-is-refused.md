# 1460. An empty cluster refuses a burst of sound guests

**Status:** fixed

**Found by.** A tester of guests. The fixes of [854](854-guests-waiters-take-a-gigabyte.md) and [870](870-guest-with-wide-waiters-is-expelled.md) caused it, and it was never released.

**How it showed.** Sixteen guests of one user each submit 8,000 transactions of 8 keys. About 9,000 fail with `OutOfMemory`.

**Cause.** The hub refused each request beyond its user's share. A guest's own window kept it within one guest's bound, but knew nothing of the others.

**Fix.** If the request would fit beside the waiters alone, the hub answers `NoRoomYet`. The guest shrinks its window to what it has under way, and asks again as those end. With nothing under way, or with the priority token, it asks again after a quarter of a turn's deadline. To queue the request at the hub would take the very memory that is lacking.

**Test.** `a_burst_of_many_guests_waits_for_room` in `crates/sim/tests/guest_bounds.rs`.

**Cost.** At a full hub some requests are sent more than once, and room goes to whichever guest asks next, not to the oldest request.
