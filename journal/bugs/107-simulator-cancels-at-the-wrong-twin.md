# 107. The simulator tells the wrong twin that a frozen process's client has gone

**Status:** fixed

**Found by.** A random run.

**How it showed.** Seed 39 of `--stand-ins` failed as "stuck after the faults stop": a blocking pop with no timeout never ended, beside an empty list.

**Cause.** The simulator's fault, and not Harbor's. The pop was cancelled while its process was frozen. The cancel went to whichever process had the node's name, and so was lost.

**Fix.** The cancel waits until that process has the name again, as those of `random/waiting.rs` do.

**Test.** `every_promise_holds_with_two_processes_under_one_id` in `crates/sim/tests/random.rs`, with its seeds and limits unchanged. Without the fix seed 39 fails.

**Review.** Only read, with the failing trace: the cause is as said, and the test is as strict. A submission that is still in a frozen process's backlog could yet lose its cancel. That would fail a sound run, and hide nothing.
The backlog has been counted since. `a_transaction_that_a_paused_process_has_yet_to_take_is_open_in_it` in `crates/sim/tests/twins.rs` failed before that.

**Cost.** None.
