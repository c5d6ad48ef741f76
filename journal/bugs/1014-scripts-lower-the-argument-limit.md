# 1014. Other scripts lower the number of arguments that `redis.call` takes

**Status:** open

**Found by.** A tester of the clients' collections and buffers.

**How it shows.** A script gives `RPUSH` 7,950 items, and works. Once another client has run 55 other scripts, it is out of Lua stack. Redis takes 7,997.

**Cause,** by reading. The arguments seem to share mlua's 8,000 places for references with the sandbox's compiled scripts.

**Proposed fix,** not tried. Keep the compiled scripts in Lua's registry, which takes none of those places.

**Test.** `other_scripts_do_not_lower_the_number_of_arguments_that_a_call_takes` in `crates/redis/tests/redis/open_bugs.rs`.
