# 111. `halt` never returns while callbacks block every thread

**Status:** fixed

**Found by.** A developer who followed up [a suspicion](../suspicions.md) of the first readers.

**How it showed.** On a member with no role, callbacks blocked all threads, the watchdog's included. `halt` did not return until they did.

**Cause.** A write to the disk was queued for the thread that polls, and held the data directory. `halt` waits for that to be free.

**Fix.** A node that stops drops the writes that it has not begun, as a crash would.

**Test.** `a_node_halts_though_callbacks_block_all_its_threads` in `crates/harbor/tests/library/shutdown.rs`. Without the fix it does not halt.

**Review.** Read: only the disk's writes are dropped, and none is queued after the stop. Its test passed 10 times on a busy machine. Nothing was found.
A later reader switched the fix off. The test has to win a race to show the bug, and failed in 5 of 7 runs on a busy machine.

**Cost.** None known.
