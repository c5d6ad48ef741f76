# 1319. A read-only guest can hold up all writers by asking for a hush

**Status:** fixed

**Found by.** The author of [the rule of one time](../one-time.md), by reading.

**How it shows.** A hostile guest asks for a hush, and members begin no turn for up to 4 s. It can ask again with each new transaction. The manual says so.

**Cause.** An exact listing of a busy cache needs a moment with no writes, and any guest may list keys.

**Fix.** The hub says whether the asker may only read, and each member has one ration for all such guests: half a second, which comes back in four. Once it is used up there is no hush until all is back.
It then doubles, up to 4 s, so that a listing on a slow cluster still ends. So they have a ninth of the time at most.

**Options.** A ration for each user or hub grows with their number. One that never doubles would starve an honest listing between distant sites.

**Cost.** A read-only guest's listing of a busy cache may wait up to 32 s for the ration, if others have used it up.

**Test.** `a_read_only_guest_does_not_hush_the_writers_for_seconds` and `read_only_guests_that_keep_asking_get_a_long_hush_in_the_end_but_little_of_the_time` in `crates/sim/tests/weak_spots.rs`.

**What was left** is in [1556](1556-hostile-guest-still-delays-others.md) and [1970](1970-guest-that-may-write-delays-others.md).
