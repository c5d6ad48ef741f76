# 1441. Of two `FLUSHALL`s at once, one fails

**Status:** fixed

**Found by.** A tester of [the atomic flush](1201-flushall-is-not-atomic.md), on real processes. 370d2925 does not have it.

**How it showed.** It got `ERR the body retried before it had read anything`. By reading, so could a restore that began in a flush, and a backup could go unlisted.

**Cause.** Hidden keys do not count as something to wait for, and these bodies had read only the marker.

**Fix.** They count for the library's own transactions.

**Test.** `a_flush_waits_for_another` in `crates/harbor/src/api/flush.rs`.

**Cost.** None known.
