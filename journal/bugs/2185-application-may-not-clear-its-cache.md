# 2185. The user that `harbor init` makes for applications may not clear a cache

**Status:** fixed

**Found by.** A second reader of [the numbered databases](../databases.md), with Django on a cluster from `harbor init`.

**How it showed.** `cache.clear()` raised `NoPermissionError` in database 1. The only way round was to give the application the admin's password, with which it can delete everything.

**Fix.** Outside database 0, `FLUSHDB` takes only the role `read-write`. Such a user could already delete each of those keys.

**Test.** `a_role_is_the_same_in_every_database_but_that_a_writer_may_clear_a_cache` in `crates/redis/tests/redis/databases.rs`.

**Cost.** That user can now cause a change of view, and hold all clients up while the flush goes over the keys.
