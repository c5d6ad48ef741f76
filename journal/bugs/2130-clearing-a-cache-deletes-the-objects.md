# 2130. Clearing a cache deletes the application's objects

**Status:** fixed

**Found by.** A trial of Harbor as a new user would make it, with Django's cache beside the Python library.

**How it shows.** `SELECT 1` is refused, so the cache goes in database 0. Then `cache.clear()` deletes the library's objects too.

**Cause.** There was one database, and `FLUSHDB` was `FLUSHALL`.

**Fix.** [Sixteen databases](../databases.md), which `FLUSHDB` empties one at a time.

**Test.** `clearing_a_cache_spares_the_library_s_objects_and_they_never_see_it` in `crates/redis/tests/redis/databases.rs`.

**Cost.** A key outside database 0 takes 14 bytes more. The flush's marker has a new phase, in format 31.
