# 4082. A stop drops the replies of a connection that has a subscription

**Status:** fixed

**Found by.** A tester of this round's fixes to the Redis port, on real processes. 4d2deb90 has it too.

**How it showed.** A RESP3 client with a subscription read a pop of 10 MB slowly. At SIGTERM it got 80 of 200 items.

**Cause.** The relay ends with its node, so every subscriber has missed messages, and such a connection was dropped with all that it owed.

**Fix.** In a stop it answers the command in hand, and closes as any other does. A subscriber that misses messages at another time is still dropped at once, since it may not be reading.

**Test.** `bug_4082_a_stop_sends_the_popped_items_of_a_subscriber` in `crates/redis/tests/redis/closing.rs`.
