# 31. `EVALSHA` says `NOSCRIPT` a minute after `EVAL`

**Status:** fixed

**Found by.** A reader of the Redis layer, at 86b2857.

**How it showed.** A day after a script's first `EVAL`, `EVALSHA` failed, however lately it had been sent again. The rest of its block was applied.

**Cause.** `EVAL` stored a script for a day, and never renewed one that was there.

**Fix.** It stores the script for two days, and renews it when less than one is left. A read-only user's `EVAL` still stores nothing.

**Test.** `each_eval_keeps_its_script_for_a_day` in `crates/redis/tests/redis/script_time.rs`. Without the fix the script keeps its old expiry. The reproduction no longer shows.

**Review.** Run: a script that raises an error is kept too, as in Redis. The renewal was read. Nothing was found.

**Cost.** A script that is sent only once takes memory for two days. One in use is written once a day.
