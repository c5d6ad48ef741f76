# 1530. A `WATCH` turn on cached keys ends in half its time

**Status:** fixed

**Found by.** A test of the simulator, once the fix of [1312](1312-request-at-an-outages-start-counts-twice.md) had made a rival's write a little later.

**How it showed.** A loop that took 120 ms failed in its turn, which is to last for 200 ms.

**Cause.** The node had the keys cached, and took them from any revocable body after half of `turn_deadline`.

**Fix.** A transaction that asks to be revocable has all of that time on cached objects too.

**Test.** `a_loop_fails_once_though_a_key_that_had_no_expiry_or_a_late_one_expires` in `crates/sim/src/random/redis/watch_bound.rs`.

**Cost.** Rivals of such a turn wait up to 100 ms longer.
