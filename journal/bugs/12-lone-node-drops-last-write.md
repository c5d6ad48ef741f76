# 12. A lone node silently drops its last write if that is damaged

**Status:** fixed

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** One byte of the last record was changed after a clean stop. The node started with no complaint, and answered with the value before.

**Cause.** Nothing followed the last record to show that it had been whole, so it looked like a torn write. A larger cluster has the other disks to tell it.

**Fix.** A lone node acknowledges an epoch only once a later record says that the epoch is durable (`log/server.rs::acknowledge`). Under load that is the next epoch's record, and otherwise an empty one.
Damage to the last write is then like damage to any other: the node refuses to serve, and says why. Writing that record only when idle, or at a clean stop, would have left a gap after a crash.
A disk that loses both records looks like an older disk, which one node cannot tell from the truth.

**Test.** `a_lone_node_refuses_to_serve_without_its_last_write` in `crates/sim/tests/log/damage.rs` cuts the power at the moment of the acknowledgement. Without the fix the node serves the old value. The reproduction no longer shows.

**Review.** A second reader damaged the last write on each node of two, which loses nothing (`either_of_two_nodes_may_lose_its_last_write`), and cut a lone node's power some thousands of times. The new words in `docs/promises.md` promise more than the old.
They were untrue in one case, which was older than the fix: [bug 105](105-zeros-hide-a-segment.md). Damage to both last records is still silent, as they say.

**Cost.** On a cluster of one, a write waits for two syncs in a row, and not one. A lone writer also takes one more page of log for each commit. Larger clusters pay nothing. No format changes.
