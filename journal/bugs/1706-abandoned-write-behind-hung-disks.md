# 1706. While the majority's disks hang, a Redis write that its client has abandoned is applied later

**Status:** open

**Found by.** A tester of the core, on real processes.

**How it shows.** The cluster is quiet, and the disks of a majority hang. Seconds later a client sends `INCR`, times out, hangs up and sends it again. Both count when the disks return. Only the first write at each node gets through.

**Cause.** [The proof that a node works](../abandoned-requests.md#where-the-proof-is-asked-for) is a read. An idle hub answers that by [a roll call](../roll-calls.md), with no sync, so it proves nothing about the disks.

**Proposed fix,** not tried. Have the proof wait for a sync, unless the node has had a write acknowledged in the last quarter second. A write on a quiet node would then cost two syncs.

**Test.** `a_write_that_was_sent_and_abandoned_while_the_disks_hung_is_not_applied` in `crates/sim/src/random/redis/hung_disks.rs` is expected to fail.
