# 182. Scripts still differ from Redis's in two corners, and lack a few functions

**Status:** fixed

**Found by.** A tester of the fix of [bug 142](142-lua-differs-from-redis.md).

**How it showed.** Redis ends a status at a NUL, and Harbor sends all of it. If the handler of an `xpcall` itself raises an error, Redis returns `false`, and Harbor ends the script.
`redis.acl_check_cmd`, `cjson.new` and the settings of `cjson` are absent.

**Cause.** Redis treats a status as a C string. Our `xpcall` calls its handler unprotected, after the stack has unwound.

**Fix.** A status and an error end at a NUL. A handler's error goes to the handler again, as in Lua, 200 times at most, and then `xpcall` returns `false`. It still cannot catch a limit.
`cjson` has `new` and its settings. Redis keeps those from one script to the next, and here they hold for one run, since the next may be on another node. Nesting is still limited to 128.
`redis.acl_check_cmd` stays absent, like the `ACL` command. The manual's list of functions never had it.

**Test.** `a_status_ends_at_a_nul_and_a_handler_may_raise_an_error_as_in_redis` and `the_settings_of_cjson_hold_for_one_run` in `crates/redis/tests/redis/scripts.rs` failed before.
So did `the_corners_of_lua_s_library` and `cjson_has_the_same_settings` in `against_redis.rs`, which compare with Redis.

**Review.** A tester found that `redis.sha1hex` refused what is no string, where Redis hashes the empty one. That is mended too, and two more lines of `scripts.lua` compare it with Redis.
A tester compared 20,000 cases of `cjson` with Redis, and tried `xpcall`, NULs and the limits. Two differ: a setting of 2^32 or more, and what a half-failed `encode_sparse_array` leaves.

**Cost.** None.
