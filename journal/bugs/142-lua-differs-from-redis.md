# 142. Scripts answer otherwise than Redis's, in three small ways

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** The handler of an `xpcall` got a string where Redis gives the error's table, so `e.err` was silently nil. So were `redis.REPL_ALL` and its like. And `{ok = "\255"}` came back with other bytes.

**Cause.** `xpcall` shared the conversion of `pcall`. A status and an error were held as text.

**Fix.** All three are as in Redis. The text of an error that is *raised* is still made UTF-8.
The tester also missed `redis.acl_check_cmd`, `cjson.new` and the settings of `cjson`. Calling them fails, and gives no wrong answer. They would be features, so the manual now lists them as absent.

**Test.** The last four lines of `crates/redis/tests/redis/scripts.lua`, which are compared with Redis, and `a_status_or_an_error_keeps_bytes_that_are_no_text` in `scripts.rs`. Both tests fail without the fix.

**Review.** A tester ran 25 scripts, also through receipts. Two differences remain: a NUL in a status, and a handler of `xpcall` that itself raises an error. They are [bug 182](182-lua-still-differs.md).

**Cost.** Receipts have one more kind of reply in format 28. In format 27 such bytes are still replaced.
