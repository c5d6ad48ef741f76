# 898. After `setuid`, waits for the GIL count against a body's time

**Status:** open

**Found by.** A tester of the Python package.

**How it shows.** A worker has dropped root, and one of its threads keeps the GIL for 8 s. A body that only adds one to a key gets `TimeLimit`.

**Cause,** by reading. `OsThread::activity` reads `/proc/self/task/N/syscall`, which then belongs to root. `may_keep_waiting` takes the lack of an answer for a body that blocks by its own doing.

**Proposed fix,** not tried. Note the waits in `with_gil` itself, which needs no `/proc`.

**Test.** `test_a_wait_for_the_gil_is_not_a_bodys_time_after_a_change_of_user` in `python/tests/test_open_bugs.py`.
