# 4209. With large data, listings wait minutes for a flush, and a failure pauses longer

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it.

**How it shows.** At 10 GB, `FLUSHALL` takes 405 s. Listings, scans, backups and other flushes wait for all of that. And the pause after a failure grows with a log of small epochs, by 93 ms for four million. [The journal](../large-data.md#what-is-left) has the runs.

**Cause.** A flush deletes one batch at a time, and a listing cannot tell its doomed keys from the rest. A recovery walks every batch of the log.

**Proposed fix,** not tried. Have listings pass over doomed keys, as transactions do. Keep the log's runs as it is written.

**Test.** `bug_4209_a_listing_does_not_wait_until_a_flush_has_deleted_every_key` in `crates/harbor/src/api/flush/tests/open_bugs.rs` is expected to fail. It shows the wait.
