# 182. Scripts still differ from Redis's in two corners, and lack a few functions

**Status:** open

**Found by.** A tester of the fix of [bug 142](142-lua-differs-from-redis.md).

**How it showed.** Redis ends a status at a NUL, and Harbor sends all of it. If the handler of an `xpcall` itself raises an error, Redis returns `false`, and Harbor ends the script.
`redis.acl_check_cmd`, `cjson.new` and the settings of `cjson` are absent.

**Cause.** Redis treats a status as a C string. Our `xpcall` calls its handler unprotected, after the stack has unwound.

**Tried.** Nothing yet. The first two look small.

**Test.** `a_status_ends_at_a_nul_and_a_handler_may_raise_an_error_as_in_redis` in `crates/redis/tests/redis/scripts.rs` is expected to fail.

**Review.** None yet.

**Cost.** None.

**Known issue.** A script's status keeps what follows a NUL, and an error in the handler of an `xpcall` ends the script, both unlike Redis. `redis.acl_check_cmd`, `cjson.new` and the settings of `cjson` are absent. Do without them.
