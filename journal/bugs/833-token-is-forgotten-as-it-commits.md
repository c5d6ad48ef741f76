# 833. After a long pause, a token is forgotten as it commits

**Status:** fixed

**Found by.** A tester who followed up [our suspicions](../suspicions.md), at 370d2925.

**How it shows.** All nodes were paused for 11 s while a `ONCE ... INCR` waited for the disks. The retention was 10 s. It answered 1, and an immediate repeat answered 2.

**Cause.** A receipt is stamped in its run, and `Retention::is_over` counts from there, however late the commit is.

**Fix.** The sweeper [dates a receipt](../ageing.md) once a scan has shown it, and so after its commit. No reader judges its age.

**Test.** `a_token_is_remembered_for_its_retention_from_its_commit` in `crates/redis/tests/redis/clocks.rs`.
