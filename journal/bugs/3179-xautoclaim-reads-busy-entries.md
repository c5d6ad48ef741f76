# 3179. `XAUTOCLAIM` meets the size limit for entries that it leaves

**Status:** fixed

**Found by.** A tester of streams, by reading, and then on real processes.

**How it showed.** One of 800 pending entries of 100 KB was idle. `XAUTOCLAIM` was refused as too large.

**Cause.** It read every pending entry that it looked at, to see whether the stream still had it.

**Fix.** An entry that is no older than the stream's first, and later than the last that was deleted, must be there. So it reads only those that are idle or may be gone, and no more than it may claim. It costs one read of the first entry. Behind an `XDEL`, earlier pending entries are still read, as Redis's answer needs.

**Test.** `bug_3179_xautoclaim_reads_no_entry_that_is_not_idle` in `crates/redis/tests/redis/streams_by_both.rs`.
