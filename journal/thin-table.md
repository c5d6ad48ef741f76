# The thin table: packed values, in parts that split

**Decision.** A shard's table is a sorted list of *parts*, each a range of ids with about 1 MiB of objects. A part keeps values of up to 1 KiB end to end in buffers of 24 KiB, behind cells of 16 bytes.
It splits at its median when it is full, and is packed afresh when a third to two thirds as much as it holds has been given up. The code is `table/packed/`.

Figures are from a 32-core EPYC virtual machine that others kept busy, so only those that were taken in turn compare.

## The problem
- A Redis key of 16 bytes with a value of 30 took 165 to 170 bytes, in its home and again in the standby. Valkey 9.1 takes 82. Cells of 40 bytes were 54% full, and each value had an allocation and two counts.
- The table had 256 parts, whatever its size. Each page of a scan, a backup or a standby's copy walked one or two, at 0.11 ms for each million keys, and so did each step of a checkpoint. A scan of ten times the data took 14 to 33 times as long.
- Waves of values, each of another size, were written and then deleted but for one in fifty. The survivors held their allocator's pages, which only values of the same size could use again. A home grew with every wave.
- A page by prefix counted the keys that it passed over, so ten keys of 100,000 took a quarter of the time of them all.

## Options
| Where small values lie | Verdict |
|---|---|
| Each in its own allocation, behind a thin pointer in a cell of 24 bytes | A model took 119 bytes a key. It needs unsafe code, and survivors still hold their pages |
| One array for each part | Not built. It is copied at each growth, and all parts pass through the allocator's sizes together, leaving its pages half empty |
| One log of segments for the shard, with a cleaner | Not built. The cleaner looks each record up at random, and a part could not leave with its memory |
| **Buffers of one size, for each part** | Chosen. It costs a look-up two more loads, which are mostly in the cache |

| How a part is found | Verdict |
|---|---|
| A directory by the id's first bits | Not built. Its size follows from the ids, which a guest may choose |
| **A search of the parts' starts** | Chosen. An epoch's writes are sorted, so the last part is tried first. A shard could be divided at any id, by splitting one part |

Ids are hashes, so all parts fill alike. Each therefore draws its limits from a range of one to two, or all would split, or be repacked, within a few epochs.

Longer values stay shared, since a copy for each read would cost more than it saves. Repacking copies those too, up to 512 KiB, and the allocator puts the copies side by side.
Each part is behind an `Arc`, so `harbor save-tables` shares them, where it would otherwise have had to copy every small value.

## Measured
An overwrite in the table alone, in epochs of 700 sorted writes, old and new in one process and in turn. The tables are cold: eight of 208,000 values of 80 to 208 bytes, like the main job's.

| Prefetching | Old, ns | New, ns |
|---|--:|--:|
| Sliding, as before: the cell 12 writes ahead and the value 6 | 124 | 309 |
| Sliding, with a stage for each of the four loads | 105 | 158 |
| **In groups of 32, with one tight pass for each load** | 78 to 90 | 94 to 100 |

In one table of 4 million it is 88 against 129. The time goes at the prefetch instructions themselves, which wait for walks of a virtual machine's page tables; those overlap only in a tight loop.

So the table alone is 10 to 15 ns dearer at the main job's size. But a home appraised both values of each write, hashing the key each time, which a profile of hubs put at 120 ns.
A cell now remembers that its value is one plain key. An overwrite of that by the same key is not appraised at all, and any other only once.

Three processes, loaded by Redis clients with keys of 16 bytes and values of 30. One run each, side by side.

| | Before | After |
|---|--:|--:|
| Resident bytes for each further key, from 6 to 14 million: home; standby | 165; 166 | 117; 117 |
| A home's processor time for a page of `SCAN`, with its epoch, in ms: at 2; 6; 14 million | 0.7; 1.4; 2.1 | 0.9; 1.2; 1.4 |
| The home's MiB after ten waves under a limit of 100, with 18 left | 633 | 273 |

With values of 260 bytes, likewise. Wall times were mostly waits for a core.

| | Before, 1 GB | After | Before, 3 GB | After |
|---|--:|--:|--:|--:|
| Resident MiB: home; standby | 1,594; 1,403 | 1,687; 1,274 | 4,313; 4,116 | 4,130; 3,708 |
| A page of `SCAN`, ms of the home's | 0.7 | 0.4 | 1.2 | 0.5 |
| A backup, s of the home's | 2.9 | 6.5 | 10.8 | 9.7 |
| A cold start, s of the home's | | | 14 | **20** |

**A cold start is dearer,** as it was with 14 million small keys: 16 s against 12. By reading, each value is now copied into the table and freed, where it was moved, and copied again when its part splits.

## Wrong guesses
- That fewer cache lines would make a look-up cheaper. The number of cold pages decides, and that is two either way.
- That rounding the cells to the allocator's sizes would save its slack. It saved nothing: blocks of over 80 KiB come in steps of 64.
- That asking the allocator to collect would return the holes that growing cells leave, about 10 bytes a key. With huge pages it returns only whole ones.

## What is left
A hub's own table is not packed, and takes about twice the bytes that it counts. With a memory limit it now keeps one reserve of idle objects at most. The census has an entry in a B-tree for each key that expires.
Parts never merge: an empty one takes under 200 bytes.
