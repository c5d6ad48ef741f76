# 842. A sound node refuses a half-closed client's watched block

**Status:** fixed

**Found by.** A tester of the Redis port, at 370d2925.

**How it showed.** Just after an `EXEC` had failed on the key, 73 of 90 such blocks got `TRYAGAIN`.

**Cause.** A `WATCH` that waited for its turn gave up at any close.

**Fix.** It leaves its place only if no request follows it.

**Test.** `a_watched_block_gets_its_turn_after_a_half_close`.

**Cost.** None.
