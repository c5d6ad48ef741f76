# What a disk knows when its records are gone

**Decision.** A file of its own, `marks`, says whether damage was found since the node last caught up. In a cluster of one or two it also has the last epoch that was synced whole, and a member acknowledges only what it says.

## The problem
Damage to the end of a log looks like a torn write. From three nodes on, other disks tell them apart. A pair had no proof at all, and a lone node had it in the next page, where one blow takes both ([bug 811](bugs/811-pair-takes-damage-for-a-torn-write.md)).

## Options
| Option | Verdict |
|---|---|
| A pair writes a second record too | It lies beside the first. And a label can say only that an epoch is durable, which one member of two does not know |
| Report holes in the serial numbers | A restart and the end of a loan leave such holes too. It does nothing for the last record |
| **The root looks for holes in the reported epochs** | It needs nothing stored, and serves every size (`reports.rs::check_end`) |
| Keep the marks in the `views` files | Each commit would write all of Raft's log |
| **A file with two slots** | A second sync for each commit. A lone node paid that already |
| Count a damaged disk as an emptied one | A lone node or a pair would never start again, though nothing is missing |

Marks only rise, so a start takes the highest of all intact slots, and needs no sequence numbers. A node whose [directory is replaced](bugs/812-replaced-directory-loses-writes.md) uses that: it [leaves its slots in a file](bugs/1040-copy-put-back-file-by-file.md), and the next start puts them behind those of the copy.

## What is left
A disk that is put back whole, while its node is stopped, has old marks too. Damage that takes both the end of the log and the newest slot still passes for a torn write.
A pair also refuses if a write that only one member had synced is damaged there, though it was never acknowledged.
