# 885. `/health` hangs on a node that is cut off during a restore

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it shows.** A restore reaches one node of three, and the other two die. That node gives no answer to `/health` or `status` until its lease ends, though its loop turns.

**Cause.** The HTTP port has 16 threads for calls to the node (`crates/harbor/src/http/runtime.rs`), and a restore has up to 16 writes under way. Each holds a thread while it waits.

**Fix.** Calls that may wait for the cluster, which are the steps of a restore, backups and mending, share 16 of the port's 24 threads. Any more wait without a thread. A call holds its permit until its thread is free, even if its caller has left.

**Test.** `health_is_answered_while_many_steps_of_a_restore_wait_for_a_majority` in `crates/cli/tests/operate/open_bugs/ports.rs` failed before with 16 steps. It now sends 32, more than there are threads.

**Cost.** Up to eight more threads, while they are needed.
