# 880. A forked child closes the wrong descriptors

**Status:** open

**Found by.** A tester of the Python package.

**How it shows.** The child of a Python member loses a socket of the program's own, if that has the number of the node's `metrics` or `guest` port. And with `shared_flushes`, a hub's child keeps the locks on borrowed segments.

**Cause,** by reading. `_Holdings.close` in `_process.py` guesses which descriptors are the node's, from port numbers and the data directory.

**Proposed fix,** not tried. Have the node list its descriptors.

**Test.** `test_a_forked_child_keeps_a_socket_that_only_shares_a_port_number` in `python/tests/test_open_bugs.py`. The locks have no test.
