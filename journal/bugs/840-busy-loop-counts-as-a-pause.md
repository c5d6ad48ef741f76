# 840. Large replies, or one `CONFIG GET`, make a sound node drop requests

**Status:** fixed

**Found by.** A tester of the Redis port, at 370d2925.

**How it showed.** Beside long `LRANGE`s, a third of the half-closed clients got `TRYAGAIN`. A `CONFIG GET` with 31,000 patterns stopped the port for 5 s.

**Cause.** Pauses were timed on a loop that also serves connections. And a pattern's class was read anew for each byte that it was tried on.

**Fix.** [The driver tells of pauses](836-paused-node-runs-abandoned-requests.md), and the loop concludes nothing from being late. A pattern is read once.

**Elsewhere.** No long step of any other command can count as a pause either.

**Test.** `a_loop_that_is_kept_busy_is_no_outage`, and `a_star_does_not_multiply_the_work_of_config_get`.

**Cost.** None. A large reply is still encoded in one step, which makes others on its loop late.
