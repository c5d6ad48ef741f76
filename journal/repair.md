# Repair

**Decision.** A member that lacks epochs makes its own fragments of them again. It asks k other members, its *donors*, for theirs, decodes them, checks the seals, codes its own, and stores those under the original tag.
Nobody else writes anything, and no hub handles the bytes. The hurried checkpoint stays for what no donor has, and for many members that lack much of a small log.

The code is `log/repair/`, `log/store/repairs.rs`, and `log/fanout/remedies.rs` for the hub's choice.

## The problem
A member [caught up](catching-up.md) only when the log had been trimmed past all that it lacked. A killed member nearly always lacks the epoch that was on its way, so every node wrote all the data again, while that member had no vote.
With 696 MiB on three nodes, a member that was dead for half a second served after 11.8 s, and another node wrote 951 MiB. A cold start took 10.1 s.

## The rules
| Rule | Without it |
|---|---|
| Only durable epochs are repaired. The hub gives the word once all that the member lacks is durable | Disks show an epoch and lack the one before, though neither was durable. Recovery takes that for lost data, and refuses |
| A member makes the fragment of its own place among those for whom the epoch was coded | Two disks hold one fragment, and count as two |
| It has caught up only once the fragments are synced | A power cut takes them from a member that counts |
| And once its mark has reached the last epoch that it owes | Its old marks are gone. Damage to the log's end on it and one more of three passes for a torn write |
| Then it forgets that its disk was ever found empty | The log is no longer trimmed past that time. Any later damage would count as an emptied disk, of which a recovery allows fewer |
| Slices in a store that is missing or old do not count, though they may be readable | The bookmark goes when the member has caught up, and the next start would not find them |
| Beyond one segment's worth, repairs get segments of their own | One new record keeps a whole segment, so the disk would need twice the log until all of it was trimmed |
| It gives up if its disk is nearly full, or three hauls in a row bring nothing | The homes' memory may have the only copy left, as on a single node |

A repaired batch is not acknowledged. A member in a store repairs into its own files.

A member owes what it may have acknowledged. The hub adds what became durable while the member was away, if that repair would be cheap though every member needed it. That is slack, which the next restart or change of members would otherwise need.
At first it had only to be cheap for those who were known to lack anything. In [a rolling restart](handover.md#measured) of 600, most of a rack then took it on together and fell back on a checkpoint, and those who did repair held their clients for up to 20 s.
A member that was only paused or slow says no hello, and keeps its holes until its next start.

## Repair or checkpoint
A repair reads k fragments of each missed epoch, over k links, for one member. A checkpoint writes N/k times the tables, for all members at once.
The hub compares the two, and takes all members that lack anything to lack as much as this one. So in a small cluster a repair wins even for a minority of emptied disks. Where 200 of 600 come back to a few hundred MB, a checkpoint does.
A repair that reads under four segments' worth is always taken. Otherwise the hub first waits to hear the size of the tables: a checkpoint that has begun cannot be called off.

## Options
We built one. The rest is reasoning.

| Option | Why not |
|---|---|
| The hub fetches, decodes and sends | One decoding could serve its whole cell. But hubs are the busiest nodes, and the member has nothing else to do. It also needs a relay, and state at two hubs for each fetch |
| Use the recovery's fetches | They go by reports, which a live view does not have, and by the history from before the view. Their numbers are the root's |
| Hubs keep recent epochs in memory | It covers seconds, and no change of view, damage or emptied disk |
| A checkpoint for emptied disks, as first planned | It writes on every disk what repair writes on one. But the log may be three times the data, so it can be the quicker |
| Repair every hole at once, on any member | A slow disk would be fed for ever, at k reads for each epoch, and fall further behind |
| The newest epochs first | It spares those that are trimmed meanwhile. But donors must stop at the same epoch without knowing its size, which is simple only going forward |
| Drop the checkpoint altogether | A single node has no donor. And a joiner in a dead member's place has no index in the old code |

## Figures
[`away.py`](../experiments/repair/away.py) loads values of 1,000 bytes on three local nodes, and kills one for five seconds beside 50 small writes a second. Those alone make a node write 0.9 MB a second.
Each row is one run, on a shared disk. All values were read back afterwards, with an untouched disk emptied. Repair ran as a development build, and the checkpoint as a release build without link-time optimization.

| | Data, MB | Serves after, s | Has read its disk after, s | Another node wrote, MB |
|---|--:|--:|--:|--:|
| Checkpoint, a member; on a busy machine | 500 | 12.6 | | 1,088 |
| ... with an emptied disk | 500 | 7.2 | | 717 |
| Repair, a member | 1,000 | 4.49 | 4.43 | 5.5 |
| ... the home | 1,000 | 4.38 | 4.34 | 7.5 |
| ... with an emptied disk | 1,000 | 10.2 | | 11.0 |
| Repair, those three on a busy machine | 1,000 | 5.5; 8.0; 32 | | 6.0; 5.2; 29 |
| The same on twelve nodes in three stores, where blocks are coded | 300 | 0.68; 0.76; 5.7 | 0.66; 0.74 | 3.2; 3.3; 5.6 |

What the others wrote is those small writes, for as long as each step was watched. In the old build's run the killed home happened to lack nothing, and needed no checkpoint.
A restart is now as long as reading its own disk, which goes one read at a time, at 310 MB/s. An emptied disk writes twice its log, since each new segment is zeroed first.

## How we know
`crates/core/tests/model/repair.rs` has every state of two epochs on three to five members, with k from 1 to 3, while minorities are emptied or put back. Each of the first four rules, when weakened, breaks a property.
The design had said that a repair raises no mark. The model's third property is why it must.
Only the model shows that. A story for it passed without the rule too, and was dropped. We suppose that the epoch which a returning member causes shows the last to be durable.

`crates/sim/tests/log/repair.rs` has the stories. Over half of the ordinary random runs repair something, and a ninth hurry a checkpoint for a member. They catch both planted bugs, a donor's index and catching up before the sync, within about a hundred seeds.
The checkpoints that they lost had hidden [two faults of stores](stores.md#what-came-later).
