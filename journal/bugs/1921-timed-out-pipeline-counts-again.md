# 1921. A pipeline that has timed out counts again

**Status:** fixed

**Found by.** A tester of the clients, on real processes at 56840c1c.

**How it showed.** A body held a key for 2.7 s. redis-py, with a timeout of 1 s, sent a pipeline of 70 kB, and one successful `execute()` counted three times.

**Cause.** The fix of [1750](1750-write-behind-long-turns-counts-twice.md) spared any client with unread input, however long before the close that had come. And it did not watch a `WATCH` that waited with its block behind it.

**Fix.** `Service::heed_timeout` counts the unread bytes at each look, and the half second runs from when they last grew. A closing alert was told by its length, [which was wrong](2110-java-close-passes-for-a-request.md). Beside a `WATCH`, a listing or any other read it only notes the timeout, and the next write is withdrawn.

**Test.** `a_pipeline_of_several_pieces_is_withdrawn_if_its_client_waits_and_then_closes` and the one after it in `crates/redis/tests/redis/abandoned.rs`.

**Cost.** A client that only sends loses the rest of its input if a request waits for over 500 ms after its last byte, and it closes only then.
