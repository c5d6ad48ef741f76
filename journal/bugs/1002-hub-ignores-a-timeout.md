# 1002. At a hub, a call does not know that its timeout is up

**Status:** fixed

**Found by.** A tester of the core, by reading, at 370d2925.

**How it showed.** A procedure joined a waiting list only if `may_wait()`. Of 1,000 calls with a timeout of zero, 950 joined.

**Cause.** Only the caller's own node knows the timeout, and a hub ran the call with none.

**Fix.** A call with a timeout is not offered to the hub. To send the time that is left would not do, since the call then waits for its turn by another clock.

**Test.** `a_call_knows_that_its_timeout_is_up_however_many_others_move`.

**Cost.** Such calls run at their own node, as closures do.
