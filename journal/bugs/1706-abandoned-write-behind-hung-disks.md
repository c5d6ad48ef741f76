# 1706. While the majority's disks hang, a Redis write that its client has abandoned is applied later

**Status:** fixed

**Found by.** A tester of the core, on real processes.

**How it showed.** The cluster is quiet, and the disks of a majority hang. Seconds later a client sends `INCR`, times out, hangs up and sends it again. Both count when the disks return. Only the first write at each node gets through.

**Cause.** [The proof that a node works](../abandoned-requests.md#where-the-proof-is-asked-for) is a read. An idle hub answers that by [a roll call](../roll-calls.md), with no sync, so it proves nothing about the disks.

**Fix.** Before a write, a node asks its hub to close the open epoch (`ToHub::WantEpoch`), unless it has asked in the last 250 ms. No later read is acknowledged until that epoch is durable, so the proof waits for the disks, in a `WATCH` turn too.
A member that has ever asked does so again in each new session, since the message may have been lost. And the answer to a client's own read is no longer a proof for a write behind it.

| Option | Verdict |
|---|---|
| The probe writes a hidden key | A turn could not do that without letting its keys go |
| A hub calls no roll for a record if nothing has been synced lately | Every confirmation on an idle cluster would cost a sync |
| Ask unless a write has just been acknowledged | It needs more state, and beside writes the request is free anyway |
| **Ask at most four times a second** | Chosen, and the only one built |

**Test.** `a_write_that_was_sent_and_abandoned_while_the_disks_hung_is_not_applied` in `crates/sim/src/random/redis/hung_disks.rs`. The tester's script now counts once.

**Cost.** A write on a quiet cluster takes two syncs. A write that is sent together with a `WATCH` takes one more read. There is one new message, in format 30.
