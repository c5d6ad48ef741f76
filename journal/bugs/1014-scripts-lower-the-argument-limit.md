# 1014. Other scripts lower the number of arguments that `redis.call` takes

**Status:** fixed

**Found by.** A tester of the clients' collections and buffers.

**How it shows.** A script gives `RPUSH` 7,950 items, and works. Once another client has run 55 other scripts, it is out of Lua stack. Redis takes 7,997.

**Cause.** The arguments seem to share mlua's 8,000 places for references with the sandbox's compiled scripts.

**Fix.** A stack may have 9,000 places (`script/user.h`). `unpack` keeps its limit of 8,000.

**Options.** The registry would free the places of compiled scripts, but not those of our own functions, so a call would still take fewer than in Redis. More room for the references alone was tried: a call of 7,990 still failed, seemingly when the hook came just before it.

**Test.** `other_scripts_do_not_lower_the_number_of_arguments_that_a_call_takes` in `crates/redis/tests/redis/open_bugs.rs`. Also `a_call_takes_as_many_arguments_as_in_redis`. `the_published_attacks_on_lua_fail` used 7,999 arguments to exhaust those places. That call now works, so it uses 8,998.

**Cost.** None.
