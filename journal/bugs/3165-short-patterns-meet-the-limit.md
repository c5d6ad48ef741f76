# 3165. 12,400 short patterns meet the limit of 32 MiB

**Status:** fixed

**Found by.** A tester of public reports and stock clients, at 4d2deb90.

**How it showed.** Of 20,000 patterns of 49 bytes, all from the 12,401st on were refused.

**Cause.** Each byte of a pattern became a set of bytes, which took 48, and was charged so.

**Fix.** A pattern takes two bytes for each of its own, and 32 for each class. It is charged what it takes.

**Test.** `bug_3165_a_short_pattern_counts_for_little` in `crates/redis/tests/redis/channels.rs`.
