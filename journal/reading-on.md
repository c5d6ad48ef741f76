# Reading on: discovery within a snapshot

**Decision.** A run that has strayed 32 times, or a declared reader that strays to read, asks for a *kept* snapshot of all that it has read and needs. It fetches each further object as of the same epoch, with no lock, and
is handed only that. Homes keep the values that they overwrite for as long as some hub has such a snapshot. A run that writes is checked by value in one turn at its end, as any reader that turns writer was.
The code is `member/reading_on.rs`, `hub/snapshots/kept.rs` and `log/replica/old_values.rs`. Nothing that is stored has changed.

## The problem
A new user's first report was a loop over undeclared keys. 1,000, 4,000 and 8,000 took 0.27, 8 and 46 s, and held a writer up for 12 s.
Each discovery was a turn on all objects so far. The member, the hub, the directory and the body's own `Tx` each went over them all.

## Options
Only the last was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| [Extend](extensions.md) the turn without limit | Linear, but it keeps writers out for seconds, and each withdrawal begins anew |
| Fetch the latest values, and compare only when the set has doubled | The body would see states that never were |
| Ask the home for a value only if it is unchanged since the snapshot | No old values are needed. But one busy key among 10,000 ends every try, and a deleted object leaves no epoch |
| A scan's snapshot for each reader | Each write would pay once for each open reader |
| **One log of old values at each home, while it is wanted** | A write pays once, and nothing if nobody reads on |

## Why it is strictly serializable
- A kept snapshot is an [ordinary one](snapshots.md), taken after the transaction began. It always comes from the homes: the hub's table is of another moment, which has no epoch.
- What the run had read before is compared with it by value. So the whole run has seen that one state.
- A home answers a follow-up only if it has *all* that was overwritten since. It judges that by itself. So leases, lost news and the bound on memory can only cost a new snapshot.
- A piece is taken only for the request that is out, and a snapshot is kept only within a session.
- On a snapshot a transaction wants everything for reading, even what it declared for writing. So any write strays, and takes a turn.
- The run's time is that of its snapshot, and does not move with a piece, which shows no later write.

## What a second reader found
- **The time could be seconds later than the snapshot.** A body then saw a lease as expired that had been renewed. The first build took a turn at the end to catch that, which came too late for what the body saw, and missed a run that had no piece.
  A script's second pass showed a `TIME` far later than its data, and a pass with a lead waited for its time in a snapshot. Now a body is told what it is handed (`Handing`), and that last turn has gone.
- **A writer that had used the time lost every run in a snapshot,** in the turn at its end, and came to the priority token. After one such loss it stays in turns.
- **A repeated walk had become slow.** Only what was found in turns was noted, 32 more each time, so it took a trip for nearly each key. Now pieces are read ahead too, and a reader that has read ahead for 128 objects leaves its turns.
  Our first try asked for those guesses in the mode that they were noted in, and a random run met the assertion that no writer commits on a snapshot.
- **The simulator joined the pieces for real bodies too,** so that half of `Tx` never ran under faults. It now does.
- We first gave a script's second pass the snapshot's time even if it writes. One that can never catch up then took over a minute to be refused.

## What went, and what stays
Redis's *widening* went: a script no longer begins again, up to 16 times, on a larger snapshot ([bug 157](bugs/157-reader-of-large-collection-waits.md)).

The first 32 trips stay turns. A turn needs no epoch, and for a short writer it is the last step too. The number was not tuned.
Reading ahead and reservations stay for writers that contend, which would lose every run in a snapshot. Dry runs stay because they save trips.
We did not measure what it would cost to take away any of those, or extensions.

## Figures
Milliseconds for 1,000 and for 10,000 undeclared keys, and their ratio. Each is the median of three runs of a test build, on a nearly idle machine, with all nodes in one process and their data in memory. The aim was a ratio of 12.

| | 1 node: sets | gets | 9 nodes: sets | gets |
|---|---|---|---|---|
| Rust | 13, 114: 8.7 | 9, 94: 10.2 | 213, 2,851: **13.4** | 183, 2,740: **15.0** |
| Python | 11, 108: 9.8 | 9, 93: 10.3 | 193, 2,307: 12.0 | 210, 2,126: 10.1 |
| Lua | 21, 205: 9.9 | 16, 146: 9.0 | 201, 2,233: 11.1 | 204, 2,100: 10.3 |

**Rust on 9 nodes missed it,** and we did not find out why. The time there is that of 10,000 round trips between sleeping threads, which varied by a third from run to run.
In the simulator both time and work stay within 12 times on 9 nodes, and a test asserts that. The cost of old values to a busy home was not measured.

The same after the second reader's changes, with fresh keys in each run. Nothing was done to make a first walk's trip cheaper, so the differences are noise.

| | 1 node: sets | gets | 9 nodes: sets | gets |
|---|---|---|---|---|
| Rust | 12, 102: 8.4 | 8, 84: 10.2 | 172, 1,463: 8.5 | 177, 1,622: 9.1 |
| Python | 21, 182: 8.7 | 14, 150: 10.9 | 173, 2,099: **12.1** | 218, 1,698: 7.8 |
| Lua | 16, 150: 9.2 | 11, 97: 9.0 | 199, 2,094: 10.5 | 193, 2,024: 10.5 |
| Python, the same gets again | | 6, 63: 10.2 | | 6, 60: 10.1 |

Python's 10,000 sets on 9 nodes took from 1.6 to 3.9 s. The last row is what reading ahead in a snapshot gains by itself: 28 times on 9 nodes.

Scattered inserts into a Map of 200,000, from Python on one node, went at 26,600, 31,400, 31,900 and 38,700 a second, in batches of 100, 500, 2,000 and 5,000 (one run). The user had seen them fall from 10,300 to 460.

Five members and a guest, each a process, made 48,509 transfers among 400 undeclared accounts while members were killed ten times. Beside those were 5,969 sums, of which 1,391 also wrote. No run of any saw a wrong total.

## What is left
- A run does not enter a snapshot from its fourth retry on, after a confirmation, or once it has lost a run to the clock. If it then finds thousands of keys that no earlier run had, it pays the square.
- `Tx::savepoint`, and so `or_else`, still goes over all objects at hand.
- A `get` that has never run guesses that it will write. So a declared reader's first run of that line takes turns for 32 trips.
- A hub has 64 objects of follow-ups out at most. With homes 30 ms away, its readers share about 2,000 discoveries a second.
