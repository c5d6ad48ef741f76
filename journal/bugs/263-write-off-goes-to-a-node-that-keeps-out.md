# 263. `write-off` does nothing if node 0 keeps out of a forced start

**Status:** fixed

**Found by.** A tester of the advice of [bug 252](252-failed-forced-start-drops-later-writes.md), at 6c73e848.

**How it showed.** Node 0 had a disk from before a forced start, and advised writing it off. `write-off --node 0` was not done in 60 s, in 6 runs of 6. For any other node it worked. No data was at risk.

**Cause.** The command gave its order to that very node. It numbered the order by its old log, so the leader's log overruled it.

**Fix.** The command passes over a node that keeps out (`admin/src/cluster/coordinator.rs`). Its last line now says to erase such a disk too.

**Test.** `a_node_that_keeps_out_of_a_forced_start_is_given_no_order`, beside the code, fails without the fix. In the tester's script the command now ends in 0.3 s.

**Review.** A tester attacked it with the fix of [bug 257](257-old-disk-outranks-a-forced-start.md), and it held: both variants of the first report kept every key.

**Cost.** None. The library's `write_off` must still be called on another node.
