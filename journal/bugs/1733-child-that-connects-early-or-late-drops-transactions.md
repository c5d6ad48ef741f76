# 1733. A `multiprocessing` child that connects early or late still drops its transactions

**Status:** fixed

**Found by.** A tester of the fix of [897](897-multiprocessing-child-drops-transactions.md).

**How it showed.** A child of `forkserver` connected while it imported the program, or a forked child connected in a thread after its target had returned. It exited with 0, and what it had submitted was not applied. Python 3.10 to 3.12.1 showed that, and 3.13 did not. Nothing acknowledged was lost.

**Cause.** During the import a child does not know that it is one, and that answer was kept. And a finalizer that is registered after the others have run never runs.

**Fix.** A child looks again once it is set up. A finalizer that comes too late is called at once, and waits for the child's threads.

**Test.** `test_a_fork_servers_child_finishes_the_work_of_a_node_that_an_import_started`, and the last case of `test_a_multiprocessing_child_finishes_what_it_submitted`, in `python/tests/test_odd_processes.py`.
