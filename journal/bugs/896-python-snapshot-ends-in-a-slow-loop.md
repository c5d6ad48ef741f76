# 896. A Python snapshot fails though its loop never pauses

**Status:** open

**Found by.** A tester of the Python package.

**How it shows.** A loop over more than 4,096 keys spends 15 ms or more on each. It gets `Unavailable` after the first page, on an idle cluster, each time.

**Cause,** by reading. A snapshot ends after a minute without use. `Scan` and `Walker` use it only once for each page of 4,096 entries.

**Proposed fix,** not tried. Keep the snapshot alive while entries are being taken.

**Test.** `test_a_snapshot_outlasts_a_loop_that_is_slow_and_never_pauses` in `python/tests/test_open_bugs.py`. Its process has a clock that skips, so that it need not take the minute.
