# 896. A Python snapshot fails though its loop never pauses

**Status:** fixed

**Found by.** A tester of the Python package.

**How it shows.** A loop over more than 4,096 keys spends 15 ms or more on each. It gets `Unavailable` after the first page, on an idle cluster, each time.

**Cause,** by reading. A snapshot ends after a minute without use. `Scan` and `Walker` use it only once for each page of 4,096 entries.

**Fix.** While entries are being taken, the walk reads one more entry ahead each second, which begins the minute anew. A loop that stops for a minute still loses its snapshot.
A message that only keeps a snapshot alive would have needed a change of protocol, and smaller pages would only have moved the limit.

**Test.** `test_a_snapshot_outlasts_a_loop_that_is_slow_and_never_pauses` in `python/tests/test_odd_processes.py`. Its process has a clock that skips, so that it need not take the minute.
