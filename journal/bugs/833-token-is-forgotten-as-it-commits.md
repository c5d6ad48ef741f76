# 833. After a long pause, a token is forgotten as it commits

**Status:** open

**Found by.** A tester who followed up [our suspicions](../suspicions.md), at 370d2925.

**How it shows.** All nodes were paused for 11 s while a `ONCE ... INCR` waited for the disks. The retention was 10 s. It answered 1, and an immediate repeat answered 2.

**Cause.** A receipt is stamped in its run, and `Retention::is_over` counts from there, however late the commit is.

**Proposed fix,** not tried. The counter of [830](830-guest-paused-in-connect-loses-tokens.md). Or time a node's own receipts by sightings too.

**Test.** `a_token_is_remembered_for_its_retention_from_its_commit` in `crates/redis/tests/redis/clocks.rs` is expected to fail.
