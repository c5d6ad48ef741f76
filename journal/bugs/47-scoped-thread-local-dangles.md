# 47. Safe Rust reaches freed memory through a scoped thread-local

**Status:** open

**How it showed.** Two bodies each set a `scoped-tls` variable, and were suspended inside its scope. A third then held a reference to a value that had been freed.

**Cause.** Bodies take turns on one thread, so scopes that span a call on `Tx` need not end in the reverse order of their beginnings. Such crates rest on that order.

**Tried.** No code. Harbor cannot know which thread-locals a body uses, so it cannot save and restore them. Scopes nest only if the runs on a thread resume in reverse order, or if it has only one.
The first deadlocks: the top run may wait for an object that a lower one has just been granted. The second is a thread for each run, which [was built and measured](../running-bodies.md#a-body-that-waits-holds-no-thread): it committed 14% of a load that stacks carry in full.
The rustdoc of `Tx` now says that memory safety is at stake.

**Test.** `the_scopes_of_a_thread_local_nest_across_a_discovery` in `crates/harbor/tests/library/threads.rs`, expected to fail. It keeps a number where `scoped-tls` keeps a pointer.

**Cost.** None known.

**Known issue.** Memory safety is at stake if a Rust body calls its `Tx` inside the scope of a scoped thread-local, such as one of `scoped-tls`. End such a scope before each call on `Tx`.
