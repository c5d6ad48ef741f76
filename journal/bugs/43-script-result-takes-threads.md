# 43. A read-only user's scripts take all 32 threads, by their results

**Status:** fixed

**How it showed.** 48 scripts of 150 bytes each returned a table that named one large, empty table a million times. The node ran no transaction for over a minute.

**Cause.** Turning a result into a reply was bounded in size and depth, but not in time. A table can be slow to walk, or to copy from, and add almost nothing.

**Fix.** The time limit is checked at each table, as `cjson` and `cmsgpack` already did. One table's work is bounded by the script's memory.

**Test.** `making_the_reply_counts_toward_the_time_limit` in `crates/redis/tests/redis/script_time.rs`. Without the fix only the body's limit answers, and the thread goes on. The reproduction no longer shows.

**Cost.** One reading of the clock for each table in a result.
