# 1920. A flush whose client has given up runs later

**Status:** fixed

**Found by.** A tester of the clients, on real processes at 56840c1c. 370d2925 has it too.

**How it showed.** `FLUSHALL` waited behind listings, or through a cut of under a second. Its client timed out, closed, sent it again, and then wrote. The first flush then erased those writes.

**Cause.** The fix of [1750](1750-write-behind-long-turns-counts-twice.md) watched for that close beside transactions, but not beside commands over all keys.

**Fix.** `Service::heed_flush` runs beside all of a flush.

**Test.** `a_flush_that_is_held_up_is_withdrawn_if_its_client_waits_and_then_closes` in `crates/redis/tests/redis/abandoned.rs`.

**Cost.** None.
