# A standby's loss ends no view

**Decision.** A view *needs* its hubs, sites and root (`View::needs`), and ends only for those: 28 nodes of the main job's 600, where it was 52. A standby that misses
something asks its home to begin again, within the view. It never shares its home's rack if there is another. And a node whose port refuses a second dial is dead at once.
The code is `crates/core/src/log/standby.rs` and `views/leader/detector/mod.rs`; the stories are in `crates/sim/tests/log/standbys.rs`.

## The problem
Nothing ever waited for a standby, yet its death stopped everybody, since one list of role holders served for everything. And a killed hub cost 300 ms at any timeout.

## Options
| For a lost standby | Verdict |
|---|---|
| A gap makes it cold until the next view | The least code. But after a rolling restart no shard would have a warm standby, and each hub's stop would be a rebuild |
| Raft names another standby within the view | A view would no longer be one fixed assignment. Not built |
| A planned view once it has been away for long | A pause for certain, to shorten one that may never come. Not built |
| **Updates are numbered, and one that sees a gap asks the home to begin again** | The home keeps no state for it. It skips a standby whose link has a backlog, which shows as a gap too |

The price: while a standby is down its shard has none, until any next view. Losing that home as well costs a rebuild from the log, and no data.
In a cluster of 9 to 25 nodes [every standby is also a hub](small-clusters.md), and so is needed.

## Where a killed hub's time goes
`role-fails.toml` at full rate on 200,000 objects, simulated on [quiet machines](machines.md); one run each, in ms.

| Step | Hub killed: before | after | Root paused |
|---|--:|--:|--:|
| Noticing, and asking everybody who is left | 126 | 29 | 483 |
| Raft commits the view | 40 | 40 | 37 |
| Seal, reports and loading | 32 | 32 | 38 |
| Raft commits the recovery point | 36 | 37 | 32 |
| Attaching, settling from the log, and the oldest of the backlog | 130 | 141 | 78 |
| **The longest wait on another node** | **364** | **279** | **668** |

A killed standby now costs 65 ms, which is the usual longest wait. On 150 real processes at 9,000 transactions a second, on a busy 32-core virtual machine, p99 was 30 ms:
in the second of a standby's kill or pause at most 32, of a hub's kill 154, and of the root's pause 521. Stopping and restarting each of six racks in turn, nobody else waited over 220 ms. Simulated at 30,000 a second, that was 396.

Under `shift-peak` a killed hub costs 633 ms and a paused root 1,415, and p99 is normal within 3 s. A paused plain member costs 287: its hub asks after 50 ms, and fences it 150 later.

**The first row was a wait for nothing.** After a broken link the leader gave the node a quarter of its timeout to answer. Its second dial had been refused within 10 ms, and it ignored that.

[Real machines](failovers.md) are slower, mostly after the pause.

## A paused node
It looks like a busy one, so only the timeout tells. To meet 0.35 s that would have to be 110 ms, heartbeat included. We left it at 400:
a role holder has [answered 331 ms late](stalls.md) with no fault, and a stalled link's [indirect heartbeats](stalled-links.md#heartbeats) need a try or two. The leader now counts each silence
of half the timeout that ends well (`a doubt about a role holder passed`). Where that stays at 0, `suspect_after_ms = 200` is safe.
