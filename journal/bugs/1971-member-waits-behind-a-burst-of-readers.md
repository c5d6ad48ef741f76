# 1971. A member's write waits behind another member's burst that reads the same key

**Status:** open

**Found by.** The author of the fix of [1716](1716-long-queue-starves-among-short-ones.md). It is what that left.

**How it shows.** In the simulator, one member has 600 transactions that read a key and wait for others. Another member's write that reads that key waits until they move. The same goes for two guests whose seats at one hub are a multiple of 64 apart.

**Cause.** The members of a cell have one share of each object that they read, and its queue is served oldest first.

**Proposed fix,** not tried. Give each member a lane, as guests have. That multiplies what the readers of a busy key may have in the directory by the size of a cell, and that was cut down to [prevent convoys](../convoys.md). It needs the stability suite and the main job's measurements.

**Test.** `a_members_write_does_not_wait_behind_another_members_burst_that_only_reads_the_same_key` in `crates/sim/tests/guest_bounds.rs` is expected to fail.
But it passed for a tester, also with bursts of 3,000 and between other members: the write took 3 ms. Why was not traced, so nothing shows this bug at present.
