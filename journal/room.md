# Room: a copy of the data begins only where it fits

**Decision.** Before a recovery logs the state afresh, the root compares its size with the room that each member has reported. Members free dead fragments before they store the first new one, and pack the copy without gaps. A node checks for an upgrade's room as it opens its directory.

## The problem
A rewrite frees nothing until it is over. Bugs [860](bugs/860-an-interrupted-rewrite-leaves-a-dead-copy.md) and [861](bugs/861-an-upgrade-finds-out-too-late-that-it-cannot-fit.md) filled every disk at once, so that no start could end. Five nodes of 152 MiB each that became three peaked at 384 to 428 MiB. They now peak at 295 (one run).

## Options
| When dead fragments are freed | |
|---|---|
| On entering a view | The log may still be loading. And if Raft's log came from old disks, a view that seems to have failed may have served, and a salvage needs it |
| **At the view's first fragment** | The root has then found nothing against the history. A disk that has seen a later view live still frees nothing |

| How a large record meets a segment's end | |
|---|---|
| It opens the next, as in a live view | Up to half of each segment is wasted |
| Only the batches that fit are written | More syncs, and a value of 1 MiB still wastes half |
| **It runs on, and the file grows** | No waste. Growing is slower than overwriting, so only a view that may rewrite does it. Reused segments would grow at each attempt, so free ones are removed to make up for it |

| Who checks the room | |
|---|---|
| The command | An eviction or a cold start has none, and an order may be carried out much later |
| **The root, once the homes have loaded** | It knows the size and k. The leader goes back to the old members or shards, blames nobody, and tries a change of members again later |
| **For an upgrade, each node too, at its start** | By the time of the root's check, Raft has written and the directories are marked. A node knows only its directory's size, which may be three times the copy's |

## In a live view
Each member tells its hub what it can still store (`log/space.rs`). Its *share* is its part of the tables, and its *reserve* an eighth of that and two segments.

| When | Then |
|---|---|
| Any member lacks room for a log of three shares and four reserves | The log's budget shrinks, down to a share and a quarter |
| A member has less free than twice its log | It packs its records, as for a rewrite |
| Any has under three shares free | A checkpoint goes in slices, each a third of the least room |
| No majority has room for that least budget and two reserves | Writes that add data are refused |
| No majority has one reserve free | So are writes that remove nothing, until checkpoints have made room |

Refusing by the least room would let one full disk stop all writes. Holding writes back, in place of refusing them, would hang the deletions that make room.
At first a checkpoint kept its usual pace, of twice the writes at most. Beside cold data that could not hold so short a log, and 86% of overwrites were refused. A quicker one made large records, and the ends of segments that those wasted left the disks full for good, with a log that was within its budget. Hence the packing.

## Bursts
A refusal begins only when members have heard of it. So what they can send before that must fit. These apply once no majority has room for eight usual budgets from each member.

| Who | What |
|---|---|
| Each member: the *ration* | All budgets together take a 32nd of the least room. With an eighth, the tables outgrew the disks before their size was known |
| | A record is refused if one such from each member would take over half of the room, or with two or three members all of it. Half refused a lone write of 2.7 MB on three small disks, which fitted well. All filled the disks of nine |
| Each hub: the *brake* | One epoch with heavy records is under way at a time |
| | While any disk is full and the log is over its budget, only one epoch in 64 takes them. None at all could hang them, where a checkpoint cannot help |

## What is left
- A minority whose disks fill still stops.
- Another program can take the space after the check.
- [New values from many guests](bugs/1975-burst-of-new-values-overshoots.md) may be under way before the refusal is heard.

## What we got wrong
- We assumed that the view after a refusal [keeps the old shards](bugs/1030-one-short-disk-stops-the-cluster-after-a-setting.md), and that a cold start [waits for a node that refuses](bugs/1036-even-upgrade-has-no-way-on-or-back.md). We had tested only removals, and an odd cluster.
- We first allowed two pages for each epoch's padding. With the simulator's small segments that refused rewrites which fitted.
- We meant to show the waste in a simulated cluster. Over 32 sizes of value, its records never fell as badly as on real disks. So the store is tested by itself.
