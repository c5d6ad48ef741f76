# 260. `cluster fault stop` waits for a node that another command has started again

**Status:** fixed

**Found by.** A tester, once, while overlapping the launcher's commands. The cause was found by reading.

**How it showed.** `cluster fault stop minority` overlapped `cluster up`, and had not returned after 40 s.

**Cause.** It signalled the nodes, and then looked each up again in turn. While it waited for one, `up` restarted another. It then waited a minute for that new process, which nobody had asked to end.

**Fix.** It waits for the processes that it has signalled (`launcher/mod.rs`).

**Test.** `a_stop_does_not_wait_for_a_node_that_is_started_again_meanwhile`, beside the code, fails without the fix.

**Review.** A tester saw the old build hang in one of six overlaps, and the new one in none. Paused nodes and `--for-s` still work.

**Cost.** None.
