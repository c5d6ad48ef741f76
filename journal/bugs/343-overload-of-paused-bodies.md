# 343. An overload of undeclared Rust bodies takes gigabytes, and commits little

**Status:** fixed

**Found by.** Running `chase` after the fix of [bug 47](47-scoped-thread-local-dangles.md).

**How it showed.** On nine nodes, 10,000 chains a second took 4.5 to 6.1 GB a node, and 7% of them committed. Before that fix it was under 0.2 GB, and 47 to 58%.

**Cause.** Each of some 2,000 threads had a page of mimalloc's for every size. Each took the driver's lock twice a step. And a body that declared one key and discovered another took the event loop to a new thread.

**Fix.** [Errands, and a bound on the threads with heaps of their own](../running-bodies.md#overload-of-paused-bodies). It is now 0.3 GB, and 27 to 37%.

**Test.** `crates/alloc/tests/threads.rs`, which was seen to fail without the fix. Only the benchmark shows the other two causes.

**Cost.** A block that goes back to its heap is first looked up in mimalloc's map of pages. That was not measured on the main job.
