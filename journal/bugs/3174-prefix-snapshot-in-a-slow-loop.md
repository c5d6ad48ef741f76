# 3174. Python's `snapshot_of` is lost in a slow loop

**Status:** open

**Found by.** A tester of the clients, on real processes.

**How it shows.** A loop over more than 4,096 keys spends 15 ms or more on each. It gets `Unavailable` after the first page, every time, with no change of view.

**Cause.** A snapshot ends after a minute without use, and `PrefixSnapshot` uses it only once for each page. The fix of [896](896-python-snapshot-ends-in-a-slow-loop.md) reached only `scan` and `snapshot`.

**Proposed fix,** not tried. Give `State` in `python/src/feed.rs` the `note_use` that a walk has.

**Test.** `test_a_snapshot_outlasts_a_loop_that_is_slow_and_never_pauses` in `python/tests/test_odd_processes.py` is expected to fail for `snapshot_of`.
