# 36. A stream of slow bodies makes a node deaf

**Status:** fixed

**Found by.** A reader of the libraries, at 86b2857.

**How it showed.** Three healthy nodes, each given 600 bodies of 40 ms a second, failed half of them, some with `Unknown`.

**Cause.** The sockets were read only when a time slice ended on the thread that began it. After a takeover, the next poller began with the next slow body, and was lost in turn. Callbacks starved in the same way, and with them the answers and a plain member's writes to its disk.

**Fix.** Each takeover reads the sockets and the disk, polls and sends. Runs and callbacks take turns across takeovers, and after a run has overrun, callbacks have one time slice. Writes to the disk go before the user's callbacks.

**Test.** `a_node_hears_and_answers_while_each_poller_in_turn_is_lost_to_a_slow_body` in `crates/harbor/tests/library/threads.rs`. Without the fix the node is deaf until its 8,000 bodies have run out. The reproduction no longer shows.

**Review.** Read, and its test run: the order of jobs across takeovers, and a takeover as the node stops. Nothing was found.

**Cost.** One more system call and one more poll at each takeover.
