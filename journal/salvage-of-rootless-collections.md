# A salvage reads every value that is left, to find whose a collection was

**Decision.** A salvage looks at each value in the log, even one that a later value has replaced. If a stretch between gaps shows a collection's parts and not its root, every older value that may have become that collection is set aside.
The code is `crates/harbor/src/tree/mending/rootless.rs`.

## The problem
A removal from a large collection does not write its key. If the write that made it large is lost, the key keeps a small value with the removed items. [The parts name their key](bugs/2101-old-root-outlives-its-items.md), but that left two holes.
The collector [may have freed them](bugs/2183-salvage-misses-a-collection-that-came-and-went.md), and an earlier release or a full cluster [writes no name](bugs/2182-salvage-cannot-tell-an-old-collections-key.md).

## The rule
Every removal writes a queue's end, a map's tally or a sorted set's top. So if a removal is left, the log has such a part, whatever became of it later. A collection is *rootless* in a stretch that shows such a part and not its root.

| That part | Set aside | As |
|---|---|---|
| Names a key | That key's value, if it is older than the first part with that name | `lost+found/N` |
| Names none | Each value of that shape that is older than all that is left of the collection | `lost+found/doubtful/KEY`, in its own database |

A key whose shard lies in no gap is current, and stays. Nor is a large collection doubtful if it was still large when the other existed.

## Options
`whichever_records_are_lost_no_key_has_an_item_whose_removal_is_left` has 24 keys, of which six grow, shrink, move and are deleted. It loses up to six runs of records, and so is far harsher than one damaged record.
An *innocent* value is current, but known only from before a gap. Seeds 0 to 199 give 3,200 salvages and about 44,500 innocent values for each writer. Each cell has the wrong salvages, and the innocent values that were set aside.

| Option | Format 31 | Often full | Formats before 31 |
|---|--:|--:|--:|
| Each object's newest value, and only named parts, as before | 2, 0.002% | 5, 0.01% | 109, none |
| Every value, and only named parts | 0, 0.002% | 3, 0.002% | 109, none |
| Newest values, and nameless parts too | 2, 0.002% | 1, 0.2% | 2, 14% |
| Every value, and a root accounts for all later parts | 0, 0.002% | 0, 0.2% | 0, 10% |
| The same, but in doubt is all before the collection's last part | 0, 0.002% | 0, 0.2% | 0, 11% |
| The same as the fourth, and a freed part with no root puts all older collections in doubt | 0, 14% | 0, 15% | 0, 20% |
| **Every value, and a root accounts only for its own stretch** | 0, 0.002% | 0, 1.3% | 0, 16% |

The fourth failed on fresh seeds, as told below. The last differs from it only where there are two gaps or more, or old copies or tables. The sixth shows what it would cost to go by deletions, whose ids are hashes: they have no shape and no age.

**Not built.** A trace of the key that outlasts the collector would have to be stored for ever, and no older format has it. Items that a value shares with the parts prove nothing: all may have been removed, and other keys may hold equal ones.

## Wrong guesses
- We thought that reading replaced values fails once the log is trimmed past the removal. But then the removal is not left either.
- We took a root as proof of whose all later parts are. A value may move to another key, grow there, and move back, with both moves lost: seeds 701246 and 710755. The first also showed that a moved list kept its old name until its next visit. Now each write of an end or a top replaces the name, which adds no byte.
- Seed 700193 showed the collector hiding evidence in another way. It freed a map's newest leaves, and left one whose deletion was lost, which then passed for the newest. A collection's age now counts its freed parts too.

## What no salvage can tell
An item may move to another key in a lost write, and be removed from that one later. The first key then still has it. The log is the same, byte for byte, as if the lost write had put an equal item into the other key and left the first alone.
So nothing that is left says that it was removed from the first. The removal from that key is the lost write.

## How we know
`HARBOR_SALVAGE_SEEDS=800000..820000 cargo test -p harbor-stm --lib whichever_records -- --nocapture` runs seeds that had not been used before. No key is excused for being named.
The test with many keys made 960,000 salvages, and none was wrong. It set aside 0.001%, 1.5% and 15% of the innocent values.
The three tests of one collection made 3,243,520 salvages, and none was wrong.

Two tests in `crates/harbor/tests/library/salvage.rs` damage real records, one for each bug. **Not tested:** a rootless collection beside saved tables, and the directory of an earlier release, which is imitated.
