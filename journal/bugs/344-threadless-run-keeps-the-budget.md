# 344. With every thread kept, large writes and `commit_retaining` wait for each other for ever

**Status:** fixed

**Found by.** Reading the fix of bug 47 with intent to break it, after its author had suspected this.

**How it showed.** With two threads, 30 undeclared writers of 8 MB and a stream of bodies that call `commit_retaining` had not ended after a minute, and the node was idle.

**Cause.** A writer that had dropped its run got its share of the write budget, and then found no thread. It gave up its objects, but kept the share. The bodies that had the threads were waiting for that.

**Fix.** A run that finds no thread gives up its share too.

**Test.** `a_run_that_has_no_thread_keeps_no_budget_from_those_that_have_the_threads` in `crates/harbor/tests/thread_limits.rs`, which was seen to fail. The simulator's scripted bodies confirm no writes, so they cannot show it.

**Cost.** Such a writer may lose another run to the budget. The priority token still bounds its retries.
