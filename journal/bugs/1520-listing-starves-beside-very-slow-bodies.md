# 1520. A listing can starve beside bodies of over four seconds

**Status:** open

**Found by.** The author of the fix of [1073](1073-one-listing-hushes-again-and-again.md), by reading. It is what that left.

**How it shows.** Many bodies at once each hold a new key past its expiry, for longer than the longest hush. `DBSIZE`, `KEYS` or `snapshot` then waits for as long as that goes on, and hushes writers for 4 s in every 12. No answer is wrong.

**Cause.** An exact listing must wait for each such body, which may renew its key, and needs a moment in which no other has begun. No hush may be that long.

**Proposed fix,** not tried. Hush only bodies whose like have been slow, and for longer.

**Test.** `a_listing_ends_though_such_bodies_outlast_the_longest_hush` in `crates/harbor/tests/library/one_time.rs` is expected to fail.
