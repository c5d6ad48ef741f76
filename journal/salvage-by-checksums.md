# A salvage follows only links that it can prove

**Decision.** A parent holds each child's checksum. A salvage follows only links that match, and saves the rest as `lost+found/N`. The code is `crates/harbor/src/tree/mending`.

## The problem
After a gap, a large collection's parts are of different ages. The mending inferred a list's shape from names, counts and equal values, and each inference had its own bug:
[1722](bugs/1722-lost-inner-part-costs-a-list-its-leaves.md), [1800](bugs/1800-salvage-doubles-a-lists-items.md), [1960](bugs/1960-salvaged-leaf-out-of-order.md), [2010](bugs/2010-salvaged-list-has-items-twice.md), [2011](bugs/2011-old-leaf-puts-items-out-of-order.md) and [2040](bugs/2040-salvage-sets-aside-values-equal-by-chance.md).
Its test excused whatever the tree itself led to, and so noticed 13 of 735 wrong results. A sorted set could bring back popped members. A map took the union of its leaves, so a leaf from before a lost split brought back what had been removed from its pieces.

*Wrong* means an item twice, out of order, or back though the write that removed it is left.

## Options
Emulated on the lists of seeds 0 to 19,999, which give 297,712 salvages, before anything was built:

| Option | Wrong | Live items left in their list |
|---|--:|--:|
| The inferences, as in b3ee2c13 | 735 | 88% |
| No new format: all parts must be of one moment | 0 | 8% |
| **Checksums** | 0 | 85% |

## The rule, by shape
| | Its link holds | Kept |
|---|---|---|
| A sorted set | The CRC-32 of the child | What the top leads to by links that match. Every write reaches the top, so that is part of the last state that is left. A name without its entry by score counts only if the top counts no stale names |
| A list | The same. An end is written without the top, so both hold the number of that end's last visit to the tree | The same, and each end whose number agrees. An end that is behind is set aside. One that is ahead may have taken any item and lost it to a pop, so all is set aside |
| A map, hash or set | How often the child has split or merged. A checksum of its bytes would make all writers conflict at the top | For each key, what the newest leaf that covers it says. An older leaf counts only if it is proved not to have been reshaped, as `plain.rs` tells. With no gap, what a lookup finds |

**The key itself** may be older than the parts, if the write that made the collection large is lost. So the parts that every removal writes hold a checksum of the key, and [such a value is set aside](bugs/2101-old-root-outlives-its-items.md).
We thought of putting that checksum into the collection's id, which costs no byte. But 16 bits of it would set aside innocent keys, and 32 would leave too few to keep ids apart.

**Formats before 31** have no checksums. Their link counts only if its parts are known as of one moment. With no gap, all parts are. A link gets its checksum when its child is next written, or in a map when it splits or merges. A full cluster adds none, since it refuses a removal that adds bytes.

## Cost
A link has 4 more bytes, and so has a map's tally or a sorted set's top. A queue's end has about 6. A push, a pop and a write to a map touch the parts that they did. `LSET`, and a change of score within one leaf, now write the path that they had already locked.
We took CRC-32 since the library has it, and it keeps an inner node's fan-out: a stale child passes once in four billion. Its time was not measured.

## How we know
`HARBOR_SALVAGE_SEEDS=100000..120000 cargo test -p harbor-stm --lib whichever_records -- --nocapture` salvages each history in 16 ways, and with nothing lost. It does so in three settings: as written, with checkpoints, and begun in the older format. A third of those never leave it.
None of these 20,000 seeds had been used before. No result was wrong, no intact item was dropped, and each salvage with nothing lost was exact.

| | Salvages in each setting | Live items kept in place | With checkpoints | Begun in the older format |
|---|--:|--:|--:|--:|
| Lists | 296,000 | 86% | 92% | 55% |
| Sorted sets | 265,872 | 86% | 87% | 77% |
| Maps | 248,864 | 84% | 87% | 69% |

The rest were lost with their records, or set aside. If every link is trusted, each of the three tests fails at seed 3.

**What failed on the way.**
- We kept the old rule that a map whose count adds up has freed its older strays. At seed 1866 it added up by chance, and a live member was dropped. All its links must now hold too.
- Seed 107050 failed for the test's imitation of the older format, which left out a leaf that one transaction had changed and changed back. A real transaction logs that leaf.

**Not tested.** The older format is imitated by stripping what the new code writes.

[A second reader](second-reading-of-the-last-fixes.md) then tried long keys, forced starts, older formats' lost keys, and gaps in one shard of two.
