# 898. After `setuid`, waits for the GIL count against a body's time

**Status:** fixed

**Found by.** A tester of the Python package.

**How it shows.** A worker has dropped root, and one of its threads keeps the GIL for 8 s. A body that only adds one to a key gets `TimeLimit`.

**Cause,** by reading. `OsThread::activity` reads `/proc/self/task/N/syscall`, which then belongs to root. `may_keep_waiting` takes the lack of an answer for a body that blocks by its own doing.

**Fix.** Where `/proc` does not say, a thread is sent to fetch the GIL, and a sleeping body is not charged while that thread still waits.
Noting the waits in `with_gil` would have missed those in mid-body, which CPython makes by itself. Excusing every sleep would have let a body that blocks keep its keys.

**Test.** `test_a_wait_for_the_gil_is_not_a_bodys_time_after_a_change_of_user` and `test_a_body_that_sleeps_is_still_charged_after_a_change_of_user` in `python/tests/test_odd_processes.py`.
