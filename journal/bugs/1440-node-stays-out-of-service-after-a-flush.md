# 1440. A node stays out of service after a flush

**Status:** fixed

**Found by.** A tester of [the atomic flush](1201-flushall-is-not-atomic.md), on real processes. 370d2925 does not have it.

**How it showed.** A worker waited in `BLPOP` through a `FLUSHALL`. Seconds later, its otherwise idle node still dropped every request of clients that send and close.

**Cause.** A transaction that had met a flush counted as waiting for it until it ended, or a new one committed. The dropped requests made none.

**Fix.** It stops counting as soon as a run finds no flush.

**Test.** `the_outage_ends_with_the_flush_though_a_transaction_waits_on` in `crates/harbor/src/api/flush.rs`.

**Cost.** None known.
