# 47. Safe Rust reaches freed memory through a scoped thread-local

**Status:** fixed

**Found by.** A reader of the libraries, at 86b2857.

**How it showed.** Two bodies each set a `scoped-tls` variable, and were suspended inside its scope. A third then held a reference to a value that had been freed.

**Cause.** Bodies take turns on one thread, so scopes that span a call on `Tx` need not end in the reverse order of their beginnings. Such crates rest on that order.

**Tried at first.** A thread for each suspended run was built: [`thread-each.patch`](../../experiments/running-bodies/thread-each.patch), on 176991f. It mends this bug's test. It was not kept then, for it broke what `Tx::block_on` and the rustdoc of `Tx` promised: that a body holds no thread while it waits.
With 3,000 bodies waiting for one future on one node, in a test build on a loaded 32-core machine:

| | Have begun | After | Threads | Memory | Mappings |
|---|--:|--:|--:|--:|--:|
| Stacks on shared threads; two runs | 3,000 | 0.07 and 0.09 s | 8 | 34 MB | 6,082 |
| A thread each; two runs | 3,000 | 0.7 and 0.9 s | 3,008 | 88 MB | 18,576 |
| The same, but 512 at most | 512 | 20 s | 517 | 33 MB | 3,642 |

With no bound, the 8,192 open transactions of one node would take 50,000 of a process's 65,530 mappings. With one, `bodies_that_wait_for_a_future_hold_no_thread` fails: the others never begin.
Where the future needs them, the first meet their time limit, and so load alone refuses a transaction.

*Why nothing less will do.* With fewer threads than suspended runs, two runs share one, and either may be inside a scope. Let the later one wait in `block_on` for something that the earlier one has yet to do. There are four ways on:
- **Resume the earlier.** It sees the later one's scope, and its own ends out of order. That is this bug.
- **Resume only the later,** so that scopes nest. It waits until its time limit, though neither body has a fault.
- **Unwind the later, and run it again.** A body that keeps to its declared keys is promised one run. And any body is promised 8 retries at most, while this may happen at each of its waits.
- **Give each run its own thread-locals.** Only a thread can have a set of its own. Copying them out and in would run destructors twice, and pull memory from under the allocator and other threads that point into them.

Nor can Harbor give threads only to the runs that are in a scope. A scope may lie on the heap, behind a thread-local that never changes.
So the choice is between this bug and a thread for each waiting body.

**Fix.** A paused Rust body [keeps its thread](../running-bodies.md#a-paused-rust-body-keeps-its-thread), which takes no other run and no callback. That promise of `Tx::block_on` is withdrawn.
Each thread asserts the rule against the runs that it really has (`check_job`).

**Test.** `the_scopes_of_a_thread_local_nest_across_a_discovery` and `neither_a_callback_nor_a_body_that_shares_threads_enters_a_paused_body_s_scope` in `crates/harbor/tests/library/threads.rs`. They keep a number where `scoped-tls` keeps a pointer.

**Cost.** Nothing for a body that declares its keys. Thousands of undeclared bodies at once take three to ten times as long, and two or three times the memory. An overload of them drains several times more slowly.
