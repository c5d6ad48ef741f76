# 305. A stalled reader of stderr freezes a node

**Status:** fixed

**Found by.** A stress test, at 7147bca1.

**How it showed.** One node of three had a full pipe as its stderr, and looked healthy. When the hub was killed, it logged the new view, and froze. So one failure stopped the cluster.

**Cause.** Whichever thread logged a line also wrote it, and the event loop logs. A panic's message and the program's last error were written in the same way.

**Fix.** `QueuedStderr` (`crates/harbor/src/os/queued_stderr.rs`) hands each line to one thread. The program and the Python package send their logs and panics through it, and the program its last error.
Past a megabyte the oldest lines go, so that the last words stay, and a warning counts them. An exit waits up to two seconds for the rest, by `atexit`, so no path has to remember to flush.
A Rust program chooses its own subscriber, and the library's documentation tells it to use this writer.

`tracing-appender` 0.2.6 did not fit. With a full queue its guard prints to stdout at exit, which under systemd is the same stalled stream. It also drops the newest lines, and flushes only once, so not for a panic.

**Test.** `a_node_whose_log_nobody_reads_serves_and_stops` and `a_log_that_is_read_late_has_the_first_words_and_the_last`, in `crates/cli/tests/operate/health.rs`, and `test_a_node_whose_log_nobody_reads_commits_and_exits` in Python. Each hangs without the fix.

**Cost.** One more thread in each process that logs. A `kill -9` loses the lines that were not yet written.
