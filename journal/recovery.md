# Recovery

**Decision.** Every view opens with a recovery, which decides what counts of the views before. It keeps every epoch that k members report, logs the uncertain ones again in the new view,
and only then has Raft commit the *recovery point*. A change of membership and the first start in a new format use the same mechanism. The code is in `crates/core/src/log/recovery`, and the stories in `crates/sim/tests/log`.

## The problem
When a view ends, some epochs are durable and acknowledged, some are on a few disks, and nobody knows just where the line is. Any minority of the disks may be lost or old.
We must keep all that may have been acknowledged, and what we drop must never come back.

## What happens
1. **Seal and report.** A node that enters the view acknowledges nothing older, and tells the root which epochs it holds.
2. **Plan.** The root waits until the missing, and at most f of those who have not [caught up](log.md#believing-a-disk), number no more than ⌊N/2⌋.
   D is the highest epoch that anyone knew to be durable. C is the last epoch up to which k members report every one. The epochs between them are the *tail*.
   After a failed recovery, the tail also [ends before any epoch that cannot be durable](bugs/227-recovery-beside-a-sick-minority.md), since its holders may be unable to supply it.
3. **Load.** Each home brings its table to D: its own, or a copy of another node's. A shard with no table is [rebuilt from the log](rebuilding.md) while the others serve.
4. **Log again.** The tail is logged again, as the first epochs of the new view, under the new k.
5. **Commit.** Once that is durable the root proposes the recovery point. It commits only while its view is the newest.

## One mechanism for three jobs
Our first design had the tail coded again in place, with each block's encodings stored and counted apart; a separate step to
move all data to a new membership; and no word on what a forced start leaves behind. We found that all three are
"log it again in the new view". A recovery point lists which view each span of epochs belongs to, so an epoch has one encoding
that counts. When the membership changes, or the log is of an older format (or once, when a forced start may have lost something), the homes log their whole tables
too, and the history starts afresh. A view that never goes live has written only under its own tag, which no recovery point names.

The price was that a change of membership stopped commits while the whole state was written once. [Most changes no longer do](resizing.md).

## Why it is safe
Assume that at any time at most f members have lost acknowledged data and not caught up since.

The points are put for an odd cluster, where the write quorum is k + f. An even one asks for one more acknowledgement, and so [may miss one more member](cold-start.md).

1. **Every durable epoch is at or below C.** It was synced by k + f members, of whom at most f are missing or doubtful. So
   at least k report it. Epochs become durable in order, so the same holds for all before it. If all N have reported, it
   does not matter who can vouch for what: at most f are wrong, and the k are among the rest.
2. **No epoch above C ever becomes durable.** Of the members in point 1 that can be believed, fewer than k hold epoch
   C + 1, and they have sealed. The others are at most f. This also stops a cut-off hub from answering a read, since reads wait for an epoch or a [roll call](roll-calls.md) too.
   Where the tail is cut short, both points hold directly: all but fewer than k + f members have sealed, can be believed, and lack epoch C + 1.
3. **The seal needs no disk.** A restarted node is a new incarnation, and `views` admits it to no view older than one
   that was committed before it started. Our first design had the seal on disk, which a rewound disk would have defeated.
4. **What is kept is durable before it is shown.** The tail may be on only k disks. It is on k + f of the new view's
   before the recovery point is proposed, and nothing is served before that commits.
5. **A failed recovery changes nothing.** Tables advance only to D, which every later plan keeps. Tail blocks wait beside
   them. Old fragments are dropped only when a recovery point has committed. So the next recovery may pick a lower C, as long as
   point 1 holds for it, and it does.
6. **What a recovery point discards stays dead.** Later epochs reuse the numbers under another tag, and only the tag that the recovery point
   names is ever reported or read.
7. **Trimming cannot surprise a plan.** A member trims only to a log start that is in a committed recovery point or on its own disk, and
   it reports that start. One is announced only once the epoch that completes its checkpoint is durable.
8. **An acknowledgement from a node that is then wiped may stand.** Its successor has not caught up until it holds that epoch
   again or the epoch is trimmed, so it is one of the f that the count allows for.

A hub cannot withdraw such an acknowledgement in any case, since other hubs may have counted it.

## When too many disks are gone
An empty disk is marked with the point at which it was found empty, before it may report. If more than f such marks are
newer than the log's start, or a needed epoch has fewer than k fragments, the root refuses and says so. A rewound disk bears no
mark, so beyond the promise this is a best effort. Only a salvage goes past epochs that cannot be rebuilt.
A node's first disk has lost nothing, so its mark is the log's very beginning. Raft's log [tells which disk is the first](bugs/147-emptied-twice-started-node.md).

## Measurements
These are of the first version. [The stall at a view change](stalls.md) and [many machines](many-machines.md) have later ones.

600 nodes. The real runs were on a 32-core Xeon virtual machine with one virtio disk, at a load average of 45 to 235
from other work, so they are upper bounds. The simulator charges for network and disk, and not for processor time. Every
run verified.

| Fault | Target | Simulator | Real processes |
|---|---|---|---|
| Hub killed (`role-fails.toml`), slowest other transaction | 1 s | 0.19 s | 1.16 s, 1.23 s |
| Root paused (the same) | 1 s | 0.49 s | 1.48 s, 2.48 s |
| Site cut off (`site-cut-off.toml`) | 2 s | 0.50 s | 2.2 s and some refused; swamped |
| 299 wiped (`minority.toml`) | 5 s | 0.29 s | 2.35 s, 1.80 s |
| All killed (`blackout.toml`), from the restart to commits | 10 s | | 8.2 s |

The simulator ran the first three at 2% of the files' rate. Real processes ran them at 20% and then at 34%, and the
blackout at 34%. The runs with a hub, the root and a site missed their targets. Seconds with no fault in them had
transactions of 0.2 s to several seconds too, and the second run with a site refused work long before its fault, so we
cannot say how much is recovery's.

### The cold start was bound by reading
At first a starting node read and checksummed its whole log. On one disk, 600 of them read 6.8 GB at 1.3 GB/s, and the
election's syncs queued behind those reads: 6.4 s from the start of the processes to the first view, and 10.6 s to
serving. Now each segment opens with a list of what the one before it holds, and a node reads only those lists and its
newest segment: 1.5 s to the view and 4.9 s to serving, with a larger log.

The reading is put off, not saved. A node has caught up only when it has checked the rest, which took about 13 s for all 600.
If a role holder fails in that time, the next recovery waits for that check, which then runs at full speed.

### Rebuilding
The root drives one fetch for all homes, in batches, which it [shares among all hubs](log-by-origin.md#rebuilding) to decode. The first k members hold
the blocks themselves; when all of them are up, a long rebuild asks only those, and decodes nothing.

On the overloaded machine one cold start went through four views, as busy homes were taken for dead, and each began the
rebuild again. A half-built table now outlasts its view.

## What the tests found
- The random simulator found no wrong answer here. It found a refusal: 9 of 20 disks were wiped, and a tenth member had
  died while joining, before it had any log, so it looked wiped too. A recovery point now lists the members never heard from.
- It also found a hurried checkpoint that crawled when objects were large and segments small. A checkpoint now scales with the table.
- We broke seven rules by hand, to see the stories fail. Three stories passed without the rule that they are named for,
  and were made stricter.
