# 50. A forked Python child hangs, or keeps the data directory locked

**Status:** fixed

**Found by.** A reader of the libraries, at 86b2857.

**How it showed.** Beside a busy node, one fork in some hundreds hung before its first line, and kept the directory's lock. A child that was forked while another thread was in `Harbor.open` kept the lock too.

**Cause.** The node's threads dropped Python objects without the GIL. PyO3 puts those on a list, under a lock that a fork can copy while it is held. The child's first native call then waited for it.
And a node was listed, for a child to close, only after it had started, and no longer while it halted.

**Fix.** Such objects go on a list of our own (`python/src/held.rs`), which a child never looks at. A child knows that it is one before any Python runs there.
A fork waits for a node that is starting, and a node stays listed until it has halted. Its directory is known by its inode, and not by its path.

**Test.** `test_a_child_leaves_alone_what_the_nodes_threads_have_dropped` and `test_a_child_that_is_forked_while_a_node_opens_does_not_keep_its_lock` in `python/tests/test_process.py`. Both fail without the fix.
The hang itself is too rare for a test, so the first checks that the child does not go through the list. Neither of the first reproductions shows any more.

**Review.** Run. There were 30 forks from bodies, and 45 from a signal's handler while nodes opened, worked and closed. Each child collected its garbage, was refused Harbor, and ended. Nothing found.

**Cost.** `os.fork` waits while another thread is in `Harbor.open`, which includes its recovery. Two threads open their nodes one after the other.
