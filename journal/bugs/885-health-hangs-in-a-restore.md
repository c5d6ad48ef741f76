# 885. `/health` hangs on a node that is cut off during a restore

**Status:** open

**Found by.** A tester of the operator's tools.

**How it shows.** A restore reaches one node of three, and the other two die. That node gives no answer to `/health` or `status` until its lease ends, though its loop turns.

**Cause.** The HTTP port has 16 threads for calls to the node (`crates/harbor/src/http/runtime.rs`), and a restore has up to 16 writes under way. Each holds a thread while it waits.

**Proposed fix.** Let long calls take only some of those threads.

**Test.** `health_is_answered_while_sixteen_steps_of_a_restore_wait_for_a_majority` in `crates/cli/tests/operate/open_bugs/ports.rs` is expected to fail.
