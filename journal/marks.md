# What a disk knows when its records are gone

**Decision.** A file of its own, `marks`, says whether damage was found since the node last caught up. It also has the last epoch that was synced whole, and a member acknowledges only what it says.

## The problem
Damage to the end of a log looks like a torn write. From three nodes on, other disks tell them apart, unless [most are damaged](bugs/1300-damage-to-the-logs-end-passes-for-torn.md). A pair had no proof at all, and a lone node had it in the next page, where one blow takes both ([bug 811](bugs/811-pair-takes-damage-for-a-torn-write.md)).

## Options
| Option | Verdict |
|---|---|
| A pair writes a second record too | It lies beside the first. And a label can say only that an epoch is durable, which one member of two does not know |
| Report holes in the serial numbers | A restart and the end of a loan leave such holes too. It does nothing for the last record |
| **The root looks for holes in the reported epochs** | It needs nothing stored, and serves every size (`reports.rs::check_end`) |
| Keep the marks in the `views` files | Each commit would write all of Raft's log |
| A file with two slots, written in turn | The older does not know the last write |
| Both slots, one after the other | A third sync |
| **Each sector is a slot, and one write fills all** | A second sync for each commit. A torn write leaves each sector old or new |
| The mark is written side by side with the record | No second wait. But a plain power cut then looks like damage, as the model shows |
| Only hubs mark, once an epoch is durable | The same wait and fewer syncs. But each commit waits for one certain disk, and the proof is lost with it. Not built |
| A hub marks for its lenders | Chosen there, since they share its device. That alone was [too little](bugs/1500-lenders-have-no-marks-of-their-own.md), so it also marked in each lent segment. A [store](stores.md) has one mark for all its members |
| Count a damaged disk as an emptied one | A lone node or a pair would never start again, though nothing is missing |

Marks only rise, so a start takes the highest of all intact slots, and needs no sequence numbers. The file is made longer after its first write, so one that is long and has no intact slot was ruined. It is also [whole before the first record](bugs/1703-missing-marks-pass-for-unwritten.md), so one that is short or missing beside a record was lost.
In a pair, a member marks [only what both hold](bugs/1302-pair-refuses-for-an-unacknowledged-write.md). `crates/core/tests/model/log_end.rs` checks the rules.

## Outside the directory
A node whose [directory is replaced](bugs/812-replaced-directory-loses-writes.md) [leaves its slots in a file](bugs/1040-copy-put-back-file-by-file.md), which the next start reads too. A lone node [may get no chance to](bugs/1150-copy-written-over-a-running-node.md), so it keeps such a file all the time.

## What the second sync broke
- A commit on slow disks may wait for four writes, and a member gave up after three of 2.7 s. A hub now tells its members when an epoch has become durable after a long wait. Guests are not told.
- A member could lend its segment between a record and its mark, and the hub then wrote that epoch again. The loan now names such epochs.

## What is left
A disk that is put back whole, while its node is stopped, has old marks too.
