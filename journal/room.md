# Room: a copy begins only where it fits, and a hub accepts only on credit

**Decision.** Before a recovery logs the state afresh, the root compares its size with the room that each member has reported. Members free dead fragments before they store the first new one, and pack the copy without gaps. A node checks for an upgrade's room as it opens its directory.
In a live view, a hub accepts only so much [beyond its news of the room](#bursts).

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
| Any has under three shares free | A checkpoint goes in steps, each a third of the least room |
| No majority has two shares and eight segments | The feed drops its oldest changes |
| No majority has room for that least budget and two reserves | Writes that add data are refused |
| And the log is over its budget | Heavy writes that free nothing wait for the checkpoint, for five timeouts at most |
| No majority has one reserve free | Writes that free nothing wait for a checkpoint. After five timeouts they are refused |

Refusing by the least room would let one full disk stop all writes. Holding writes back for good, in place of refusing them, would hang the deletions that queue behind them.
At first a checkpoint kept its usual pace, of twice the writes at most. Beside cold data that could not hold so short a log, and 86% of overwrites were refused. A quicker one made large records, and the ends of segments that those wasted left the disks full for good, with a log that was within its budget. Hence the packing.

**A checkpoint keeps the pace that the room calls for:** enough to log a whole share before half of the free room is gone, and eight times the writes at most.
It used to begin at an eighth of the writes, and to hurry only once refusals had begun. On disks of four shares, one client that overwrote 500 keys beside cold data was refused in 27 to 41 spells.
Now none of its 1,200 writes of 500 KB is, on disks of 4 shares or of 2.2 (three processes, 100 MiB, one run each).

An epoch takes a quarter of a reserve from it at most, since a later step can take only all of an epoch or none.
A member [holds four free segments](held-room.md), for when another program takes the rest.

**With a minority down,** k falls, and a share in the new code is larger: at 7 of 15 it is four times as large. But nothing need be coded again. Members were judged by the new share all the same, and refused every new key on disks that were 23% used.
Now a member's share is what its log can hold of the data: no less than in the widest code that the log still has, and no more than the log. What recoding would add is the *debt*.

| A disk | Then |
|---|---|
| Can hold the least log in the new code | The debt comes off the log's budget, so that the checkpoint begins while there is room for it |
| Cannot | The log is not trimmed, since that would only fill the disk. Writes are taken until it is full, and again once the others are back. One of those that needs a checkpoint waits until k has risen: without that, their return filled the disks that had stayed |

## Bursts
A refusal begins only when members have heard of it. So what they can send before that must fit. The hub sees to that, at the commit point (`hub/credit.rs`).

| Rule | Why |
|---|---|
| It accepts one *window* beyond its news, and further records wait. An epoch is in the news once a later one, opened after it was applied, is durable | The homes' sizes travel with the next epoch |
| The windows of all hubs are a 32nd of the least room on disk, and an eighth of a reserve of memory. With no memory limit, and room on a majority for eight budgets from each member, there is none | With an eighth of the disk, the tables outgrew it before their size was known |
| Light records, heavy ones and those that need an epoch of their own each have a window | Otherwise small ones wait behind a bulk load, and a large one for ever behind them |
| Each record says by which news its member judged it. If the news is now worse, it is accepted only within one more window. Beyond that its member is fenced, hears the news, and judges it again | Only the member knows whether the transaction has an excuse, such as a pop |
| Members refuse a record that is larger than a third of their hub's part of the room | A checkpoint's step takes another third |

| Who holds the credit | Verdict |
|---|---|
| Each member has a fixed *ration*, and the hub a *brake* that lets one heavy epoch be under way | What we had. The ration counted no guests, and the brake could delay but not refuse, so [new values from many guests filled the disks](bugs/1975-burst-of-new-values-overshoots.md). Neither heeded memory |
| Each member, which asks its hub for more | Not built. Idle members and guests strand it, it must be taken back when another program takes the disk, and a hub must police guests anyway |
| The root, for all hubs | Not built. It would be exact with several hubs too, for a round trip to the root |
| **Each hub** | Chosen. Members have no state for it, and the usual path adds one sum |

To turn down one record, and not fence its member, would need a new way to undo writes to cached objects. A fence does that already, and the further window makes it rare.
The guests' overdraft stays (`hub/guests/overdraft.rs`). It answers another question: how far to trust an excuse.

## What is left
- Where one transaction writes a twentieth of the disk, and the disks already refuse new data, overwrites may stay refused until keys are deleted.
- [Several hubs](bugs/1228-memory-limit-can-be-passed.md) may each accept one large record at the same moment.

## What we got wrong
- At first overwrites waited only while the disks were full. Each moment with a reserve free then let one in, though the checkpoint was gaining nothing. In 48 simulated bursts of values of 20 to 330 KB, on disks of 6 or 7 MB, 8 filled a disk. With the earlier wait and smaller epochs 3 did, all of a lone node that might write half of its room at once. So it now gets a third too.
- We assumed that the view after a refusal [keeps the old shards](bugs/1030-one-short-disk-stops-the-cluster-after-a-setting.md), and that a cold start [waits for a node that refuses](bugs/1036-even-upgrade-has-no-way-on-or-back.md). We had tested only removals, and an odd cluster.
- We first allowed two pages for each epoch's padding. With the simulator's small segments that refused rewrites which fitted.
- We meant to show the waste in a simulated cluster. Over 32 sizes of value, its records never fell as badly as on real disks. So the store is tested by itself.

## A view that ends at its first write
The four spare segments took one drawn run over the log's budget: a lone node whose power is cut after each write of 300 kB. Without them it had been at 99% of that budget, and with them at 108%.
A checkpoint keeps pace with an epoch's writes in the next epoch, which never came. So it did not finish until the log had twice its length. To pay for a view's first writes in their own epoch took that run to 90%, but one of several nodes still failed: a quiet shard's share of the growth is lost in the same way.
**So a view that begins over a quarter beyond the budget logs that share of each table at once,** within the bound of a hurried epoch. All of 1,000 drawn runs now pass, and the three planted bugs still show.
Two wrong guesses changed nothing: that spares were added in a burst of records that outgrow them, and that a bloated log's checkpoint was too slow.
