# 880. A forked child closes the wrong descriptors

**Status:** fixed

**Found by.** A tester of the Python package.

**How it shows.** The child of a Python member loses a socket of the program's own, if that has the number of the node's `metrics` or `guest` port. And with `shared_flushes`, a hub's child keeps the locks on borrowed segments.

**Cause,** by reading. `_Holdings.close` in `_process.py` guesses which descriptors are the node's, from port numbers and the data directory.

**Fix.** The library lists each of its sockets and locked files as it gets them, by number and inode (`os/withheld.rs`). In a child, before any other code, those become `/dev/null`. That holds for Rust programs too, and `_Holdings` is gone.

**Cost.** One `fstat` for each connection, and two system calls for each in a child. A fork in the moment between a connection's opening and its listing leaves the child a copy.

**Test.** `test_a_forked_child_keeps_a_socket_that_only_shares_a_port_number` in `python/tests/test_host_program.py`, and `a_child_loses_what_is_withheld_and_nothing_that_has_since_taken_a_number` beside the code.
