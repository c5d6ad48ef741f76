# Handing over

**Decision.** A planned change of view is an ordinary one whose steps are made trivial. The old view serves while Raft commits the next, and ends with no epoch under way. The hubs' word of that replaces the members' reports.
The new view then runs transactions while Raft commits its recovery point, and closes its first epoch afterwards. Nothing new is stored, but for one more reason for a view.

The code is `node/handover.rs`, `log/recovery/clean_end.rs` and `views/leader/departures.rs`. It serves a role holder that stops or is slow, a better placement, and a change to the feed. A change of members ends its view in the same way, but needs the reports.

## The problem
A node that was asked to stop counted as lost. Commits paused from when the hubs saw the next view proposed, through two Raft entries, the members' reports and two rounds between the root and the hubs. Only then did a cold cluster begin on the waiting transactions.
Nothing was in doubt, yet a stop cost nearly as much as a kill.

## Why it is safe
1. **Keeping a view aside is no more than hearing of it late.** So the first half needs no argument: a node that is late, or loses a link, enters the view, and its recovery is the ordinary one. No further view is needed.
2. **An epoch needs a block from every hub.** A hub that has left the view, having closed the epochs through E, shows that no later one is on any disk, or ever will be. That does the seal's work, in stores too.
3. **A roll call needs every hub's answer,** so the same hub ends the old view's reads.
4. **If E is durable, every recovery finds that the log ends there.** So a member may settle its records before the recovery point commits. With a tail it may not, since the next recovery could drop that.
5. **A view that serves ahead closes no epoch and calls no roll.** If it never goes live it has written nothing and acknowledged nothing of its own. A hub that hears another close an epoch knows that the point is committed.

The hubs' word is used only for a planned view that directly follows a live one. After a failure, the reports also show whether enough disks are left.

| Part | In a handover |
|---|---|
| Stores | Members seal and follow as in any view, but nobody waits for that. Keepers are appointed once the view is live: a mark of a view that never opened would look like another branch of the log |
| Slow disks | Once the last epoch is durable, a hub gives its own cell 12 ms more to store it. A member that lacks it would have to repair it at its next start, over k links |
| A keeper that stops | Its hub appoints another as the link closes, and the quorum does not wait for either |
| The leader | One that stops passes the lead on first, which pauses no commit. Between the view and its recovery point it proposes nothing else, and keeps the lead |
| Standbys | The leader waits up to three timeouts for all to be warm. One that takes over waits for its home's last update |
| Repair, credit for room | Repair waits for a live view. A hub that serves ahead has no news of the disks, and takes what a new view's hub always does |
| The feed, scans | Their answers wait for an epoch, or are of durable ones |
| The tick | It begins afresh, as in any view |

## Options
| Option | Why not |
|---|---|
| One hub names the last epoch, and refuses to close later ones | Another may have closed the next already, and the hubs' order of epochs would need exceptions. If each only says that it has stopped, the last epoch follows, well before it is durable |
| Close epochs ahead, and hold back the watermark | Members mark only the epochs of a live view. These would be acknowledged unmarked, and damage to them would pass for a torn write |
| Commit the recovery point in advance, for an epoch yet to come | It would take Raft out of the pause. But a point says that its epochs are durable, and reports, marks and the salvage all rely on that |
| Stop first, and commit the view and its point as one entry | It is the simplest. But the new view could neither open its links beforehand nor work during the commit |
| Propose the point without waiting for the hubs to be ready | It saves one round trip. But a hub could then be sent an epoch before its plan |

## Measured
`rolling` on 600 processes and 32 cores at the full rate, cut to its first three or four stops. Builds were paused, but other work had left the disk busy. Each row is one run, and all verified. With no fault, p99 was about 60 ms.

| Build | p99 of the run, ms | Longest wait at each stop, ms | Given up |
|---|--:|---|--:|
| 331f7e90 | never | 824, then over 8,000 | 2.3% |
| With handovers, and members that [wait for their keepers](store-failover.md) | 3,162 | 680, then 6,242 and 4,889 in a backlog that grew | none |
| And keepers' files that need no renaming, and a scheduler that works off backlogs | 1,166 | 586, 415, 776, 836 or more | 0.14% |
| The same, but members write for themselves until their keeper is ready | 5,319 | 1,244, then 7,507 | none, in 11 s |

**The aim, three times the usual p99, is missed.** In the third row a few restarted members were still repairing, and held their clients, until the load ended. Most likely they did not owe those epochs, so [that rule is now tighter](repair.md#the-rules). No run on 600 processes has followed that change, and none has had all 24 stops.
The pause of the third row, in ms from when the first hub stopped, as the range of four stops:

| The median hub has | At | Why |
|---|--:|---|
| ended the old view | 13 to 84 | The epochs under way |
| been sent the plan | 46 to 126 | The root waits for the last new hub, which runs at a plain member's priority until it has entered the view |
| heard that the view is live | 108 to 206 | Raft syncs on 600 nodes. The waiting transactions run meanwhile |
| seen its first epoch durable | 283 to 457 | Each keeper writes a mark, each member reads that and syncs a bookmark, and then comes the first pack |

So over half of the pause is the opening of the stores, which the design had not reckoned with: it was older than they are. To remove that, a tenure must outlast a clean end, or open before its view is live. Either changes what a mark proves, and neither was tried.
In the simulator, with 150 nodes on quiet hosts and no stores, the longest wait of a stop's second fell from 137 to 80 ms, where p99 is usually 35.

**Our wrong guess** was that the protocol's steps made the waits of `rolling`. At 331f7e90 they were a fifth of a second of the first stop. Then [every keeper's disk seemed to hang](store-failover.md), and the backlog never went.

## How we know
`crates/core/tests/model/handover.rs` came first, and each of five weakened rules breaks it. `crates/sim/tests/handover.rs` kills and freezes six roles at eight steps.
`harbor sim --handovers` strikes with every kind of fault in the midst of handovers. Two planted bugs are caught: closing an epoch ahead, and taking any end for a clean one.

Those runs found one old fault. A member in a store writes only labels for itself, and charged all of them to its first batch of the next view, though their segments had long been used again. Its log then seemed far too long.
