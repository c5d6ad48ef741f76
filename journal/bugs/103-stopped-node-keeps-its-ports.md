# 103. A stopped node's ports stay taken while its program starts a child

**Status:** fixed

**Found by.** A test that failed once.

**How it showed.** Once, on a busy machine, the test of embedded nodes found the HTTP port of a stopped node still in use.

**Cause.** Inferred, and then shown by the test below. A child has copies of all its parent's descriptors from `fork` until `exec`. So a port stayed taken if another thread was just starting a program, and a node that was started again at once failed.

**Fix.** A node that stops shuts its HTTP listener down, which holds for every copy. And a node that starts waits up to a second for any of its ports, as it does for its directory's lock.

**Test.** `a_node_starts_again_though_its_program_was_starting_a_child_as_it_stopped` in `crates/harbor/tests/library/processes.rs` holds such copies. Without the fix the port is still open.

**Review.** Read, and its test run. Only a start calls `listen`, so its wait stalls no running node. Nothing was found.

**Cost.** A node whose port is really taken says so a second later.
