# 32. `close` and exit drop open transactions after 13 s, and say nothing

**Status:** fixed

**Found by.** A reader of the libraries, at 86b2857.

**How it showed.** Of 3,000 bodies of 10 ms on one key, 1,188 committed. `close` returned after 13 s, with no error.

**Cause.** `Harbor::shutdown` waited for a fixed time, though commits went on.

**Fix.** The limit counts from the last transaction that ended, or the last body that was seen to run. If it does run out, `shutdown` fails with `Error::Unfinished`, and Python's `close` raises `Unknown`.
Since `close` may now take long, Ctrl-C ends it, and halts the node.

**Test.** `a_shutdown_finishes_a_backlog_however_long_it_takes` and `a_shutdown_that_leaves_a_transaction_open_says_so` in `crates/harbor/tests/library/shutdown.rs`. Without the fix, 335 of 600 commit in the first, and the second gets `Ok` with 268 cut off.
`test_close_waits_for_bodies_that_share_the_gil_and_all_end_late` in `python/tests/test_process.py` fails if only answers count as progress. The first reproduction no longer shows.

**Review.** Run. A shutdown was given a body that retries at once for ever, one that discovers keys for ever, one that reads one key for ever, and one that says it was abandoned. It returned each time.

**Cost.** A shutdown takes as long as its backlog. A second signal still stops `harbor node` at once.
