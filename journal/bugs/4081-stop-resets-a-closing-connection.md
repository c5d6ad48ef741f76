# 4081. A stop cuts off popped items if a blocking pop waits behind them

**Status:** fixed

**Found by.** A tester of this round's fixes to the Redis port, on real processes. 4d2deb90 has it too.

**How it showed.** A worker had popped 20 items of 50 KB, and a `BLPOP` waited behind that. At SIGTERM it got two or three, and the list was empty.

**Cause.** The waiting pop's connection began to close first, and shut its socket for writing. The server then shut every socket for reading, and the worker's next request reset it.

**Fix.** The server leaves a socket alone once its connection has begun to close. No cost.

**Test.** `bug_4081_a_stop_sends_the_popped_items_that_a_waiting_pop_follows` in `crates/redis/tests/redis/closing.rs`.
