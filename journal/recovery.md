# Recovery

Every view opens with a recovery, which decides what counts of the views before. The code is in
`crates/core/src/log/recovery`, and the stories in `crates/sim/tests/log`.

Since this was written, an even cluster asks for one more acknowledgement than k + f, and [may recover without one member](cold-start.md).

## What happens
1. **Seal and report.** A node that enters the view acknowledges nothing older, and tells the root which rounds it holds.
2. **Plan.** The root waits until those who are missing or not [whole](ledger.md#believing-a-disk) number at most f, or
   until all have reported. D is the highest round that anyone knew to be durable. C is the last round up to which k
   members report every round. The rounds between them are the *tail*.
3. **Load.** Each home brings its table to D: its own, or a copy of another node's, or an empty one and the whole log.
4. **Carry.** The homes log the tail again, as the first rounds of the new view, under the new k.
5. **Cut.** Once that is durable the root proposes the cut. It commits only while its view is the newest.

## One mechanism for three jobs
The design had the tail coded again in place, with each block's encodings stored and counted apart; a separate step to
move all data to a new membership; and no word on what a forced start leaves behind. We found that all three are
"log it again in the new view". A cut lists *epochs*, and each round belongs to exactly one, so a round has one encoding
that counts. When the membership changes, or a forced start may have lost something, the homes carry their whole tables
too, and the history starts afresh. A view that never goes live has written only under its own tag, which no cut names.

The price is that a change of membership stops commits while the whole state is written once.

## Why it is safe
Assume that at any time at most f members have lost acknowledged data and not become whole since.

1. **Every durable round is at or below C.** It was synced by k + f members, of whom at most f are missing or doubtful. So
   at least k report it. Rounds become durable in order, so the same holds for all before it. If all N have reported, it
   does not matter who can vouch for what: at most f are wrong, and the k are among the rest.
2. **No round above C ever becomes durable.** Of the members in point 1 that can be believed, fewer than k hold round
   C + 1, and they have sealed. The others are at most f. This also stops a cut-off hub from answering a read, since reads wait for a round too.
3. **The seal needs no disk.** A restarted node is a new incarnation, and `views` admits it to no view older than one
   that was committed before it started. The design had the seal on disk, which a rewound disk would have defeated.
4. **What is kept is durable before it is shown.** The tail may be on only k disks. It is on k + f of the new view's
   before the cut is proposed, and nothing is served before the cut commits.
5. **A failed recovery changes nothing.** Tables advance only to D, which every later plan keeps. Tail blocks wait beside
   them. Old fragments are dropped only when a cut has committed. So the next recovery may pick a lower C, as long as
   point 1 holds for it, and it does.
6. **What a cut discards stays dead.** Later rounds reuse the numbers under another tag, and only the tag that the cut
   names is ever reported or read.
7. **Trimming cannot surprise a plan.** A member trims only to a base that is in a committed cut or on its own disk, and
   it reports that base. A base is announced only once the round that completes its pass is durable.
8. **An acknowledgement from a node that is then wiped may stand.** Its successor is not whole until it holds that round
   again or the round is trimmed, so it is one of the f that the count allows for.

A hub cannot withdraw such an acknowledgement in any case, since other hubs may have counted it.

## When too many disks are gone
An empty disk is marked with the point at which it was found empty, before it may report. If more than f such marks are
newer than the base, or a needed round has fewer than k fragments, the root refuses and says so. A rewound disk bears no
mark, so beyond the promise this is a best effort. A forced start skips the rounds that cannot be rebuilt. Each is lost
whole, but later transactions may have read from it.

## Measurements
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
cannot say how much is recovery's. They need repeating on a quiet machine.

### The cold start was bound by reading
At first a starting node read and checksummed its whole log. On one disk, 600 of them read 6.8 GB at 1.3 GB/s, and the
election's syncs queued behind those reads: 6.4 s from the start of the processes to the first view, and 10.6 s to
serving. Now each segment opens with a list of what the one before it holds, and a node reads only those lists and its
newest segment: 1.5 s to the view and 4.9 s to serving, with a larger log.

The reading is put off, not saved. A node is whole only when it has audited the rest, which took about 13 s for all 600.
If a role holder fails in that time, the next recovery waits for the audit, which then runs at full speed.

### Rebuilding
The root drives one fetch for all homes, in batches, which it [deals to all hubs](log-by-origin.md#rebuilding) to decode. The first k members hold
the blocks themselves; when all of them are up, a long rebuild asks only those, and decodes nothing.

On the overloaded machine one cold start went through four views, as busy homes were taken for dead, and each began the
rebuild again. A half-built table now outlasts its view.

## What the tests found
- The random simulator found no wrong answer here. It found a refusal: 9 of 20 disks were wiped, and a tenth member had
  died while joining, before it had any log, so it looked wiped too. A cut now lists the members never heard from.
- It also found a hurried pass that crawled when objects were large and segments small. A pass now scales with the table.
- We broke seven rules by hand, to see the stories fail. Three stories passed without the rule that they are named for,
  and were made stricter.
