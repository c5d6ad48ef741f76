# 2021. A write behind a slow read runs after its client has given up

**Status:** fixed

**Found by.** A tester of the fix of [1921](1921-timed-out-pipeline-counts-again.md), on real processes. It is a remainder of that bug.

**How it showed.** A body held `hot`. A client sent `WATCH hot`, `MULTI`, `INCR n` and `EXEC`, waited for 1.2 s, and closed. The block ran later. So did a write behind slow read-only scripts.

**Cause.** Beside reads, the watch for a timeout was part of a future that is polled only for a `WATCH` in a turn. A first `WATCH` has none. And it was left out if the next request came only after the read had begun.

**Fix.** `Session::run_some` runs `Service::note_timeout` beside every read.

**Test.** `a_block_behind_a_first_watch_is_withdrawn_if_its_client_waits_and_then_closes` and the two after it in `crates/redis/tests/redis/abandoned.rs`.

**Cost.** Each batch of reads registers a listener, as each batch of writes does.
