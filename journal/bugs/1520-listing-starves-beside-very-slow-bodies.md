# 1520. A listing can starve beside bodies of over four seconds

**Status:** fixed

**Found by.** The author of the fix of [1073](1073-one-listing-hushes-again-and-again.md), by reading. It is what that left.

**How it shows.** Many bodies at once each hold a new key past its expiry, for longer than the longest hush. `DBSIZE`, `KEYS` or `snapshot` then waits for as long as that goes on, and hushes writers for 4 s in every 12. No answer is wrong.

**Cause.** An exact listing must wait for each such body, which may renew its key, and needs a moment in which no other has begun. No hush may be that long.

**Fix.** A node remembers for a minute which types of body have taken over 250 ms (`runtime/slow_bodies.rs`). A listing that meets slow bodies a second time has only those held up, until it is done. Quick writers go on.
All writers are hushed for slow bodies only if that has not helped within two more sweeps or a body's time limit, as when each body runs in a new process.

**Cost.** Slow bodies may wait for as long as those under way take, and for the longest turn at most. All Python bodies of a process are of one type, and so are all Redis commands of a node. A guest that may only read is granted no such hush.

**Elsewhere.** A body's lull uses the same hushes, so any body that loses two runs to expiry can hold writers up. That stays: it does so only after three tries, and no listing or lull holds a quick transaction up for over 4 s, however many ask.

**Test.** `a_listing_ends_though_such_bodies_outlast_the_longest_hush` in `crates/harbor/tests/library/one_time.rs`.
