# 897. A `multiprocessing` child's exit drops its open transactions

**Status:** fixed

**Found by.** A tester of the Python package.

**How it shows.** A child that was started by `fork` or `forkserver` submits 500 transactions and returns. At most 124 finished, and it exited with 0. Nothing acknowledged is lost.

**Cause,** by reading. `_close_all` in `_process.py` is registered only with `atexit`, and such a child ends by `os._exit`.

**Fix.** The first node that such a child starts registers a finalizer with `multiprocessing`. Older Pythons run finalizers before they wait for the child's threads, so there a last thread closes the nodes after the others have ended.

**Test.** `test_a_multiprocessing_child_finishes_what_it_submitted` in `python/tests/test_odd_processes.py`.
