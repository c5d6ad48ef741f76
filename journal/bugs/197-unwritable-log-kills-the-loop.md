# 197. A line that cannot be logged kills a node's loop, and the process lives on

**Status:** fixed

**Found by.** A tester of the core, at 9458b94e.

**How it showed.** Five nodes logged to a disk that was full for 5 s, while their hub was killed. The other four then answered nothing, for good. They still passed `/health`, and ignored SIGTERM.

**Cause.** The logger reported its failed write on stderr, which panics. The driver caught that, and began to stop the node by logging why. That panicked too, before the node counted as stopped.

**Fix.** The program and the Python package drop a line that cannot be written. A node stops even if an embedding program's own subscriber panics. The program's last message cannot change its exit code.

**Test.** `a_node_whose_log_cannot_be_written_serves_and_stops` in `crates/cli/tests/operate/health.rs` fails without the fix. The tester's script holds.

**Review.** A tester tried a full disk and a dead pipe, for the program and for Python, and it held. A Python program that is started with stderr closed logged into one of the node's own descriptors. That was [bug 229](229-file-becomes-stderr.md).

**Cost.** Such lines are lost. A reader of stderr that stalls still pauses the node, until it reads on.
