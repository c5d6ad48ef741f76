# A cold start without every member

**Decision.** A cluster with an even number of members starts by itself without any one of them. No rule can spare more, or any in an odd cluster, and keep the first promise.
Beyond that the operator *writes off* the missing members, which counts their disks among the f that may be lost. That keeps the promise, as a forced start did not.
The rules are functions in `crates/core/src/types/quorum.rs`, and `crates/core/tests/model` checks those same functions.

## The problem
After a power cut no node can vouch for its disk, so the cluster waited for all of them. One dead machine among 600 kept the rest down. The ways out were to start
a process under its id somewhere, or to force a start, which sets the promises aside.

## Why no rule can do better
We hoped for much more. An epoch is on 500 disks, so with fewer than k = 200 missing, some sound disk shows it. **That was a wrong guess:** it looks only at the last view *that the survivors know of*.
Take five members, A to E, and two histories.

| | Power fails once | Power fails twice |
|---|---|---|
| At noon | All five stop | D and E stop. A, B and C are a majority, so they make a view with k = 1, and acknowledge a write |
| Later | | They stop too. The disks of A and B are put back to noon |
| Then | All but C start | All but C start. C is only slow |

The four see the same bytes in both, and the second has lost only a minority of its disks. So whatever starts in the first history loses an acknowledged write in the second.
No clock helps, and no mark on the disks, since D and E were off and the marks of A and B were put back. In general, if q members can acknowledge a write, q - f - 1 may be missing at a cold start.
Harbor serves with a bare majority, so that is one if N is even, and none if it is odd.

| Option | Spares, of 600 | Verdict |
|---|--:|---|
| Wait for all | 0 | What we had |
| Start when fewer than k are missing | 199 | Loses the write above |
| Start after a timeout, counting the missing as failed | 299 | The same, with a clock deciding. The promise would become "lost *and slow* disks are a minority" |
| Never serve with fewer than a majority and s more | s + 1 | Safe. But a cluster that loses 299 would stop, which is worse than what it cures. Not built |
| **Use what an even cluster has to spare** | 1 | Costs one more acknowledgement |
| **The operator writes members off** | 299 | Exactly as safe as starting them on empty disks, and needs no machine |

## What it took
- **The write quorum is k + ⌊N/2⌋,** where it was k + f: 500 of 600, and unchanged in an odd cluster. With k + f, an epoch that k - 1 members report can be neither rebuilt nor ruled out,
  and in a small cluster a power cut often leaves one. The new figure also replaces a special case, since at k = 1 it is a majority.
  On simulated quiet machines the p99 of a short `shift-peak` was 67.6 ms on two seeds before, and 68.3 and 66.7 after.
- **One rule for starts and recoveries:** the missing, and at most f of those who cannot vouch for their disks, are together no more than ⌊N/2⌋. Recovery had two rules, and the cold start a third.
- **Members record a group's number before it exists,** as acceptors do a ballot. Otherwise two failed starts can leave the coordinator alone with group 3, the rest found group 2 without it,
  and its empty log later outranks all that they have committed (trap 53). For the same reason nobody is admitted by a group until it has committed something.
- **The second member coordinates** if the first is missing. Two random runs in 6,000 got stuck on our first version: a second with an old disk did not know its place, and two
  nodes that the operator had both told retried their roll calls in step for ever. Now the second hears from everybody, and a retry has a random delay.
- **The last member gets 4 s.** One that is left out misses epochs, and a checkpoint must then be hurried for it.
- **It waits for all if any cluster file lists other members than the log,** or a change is under way. Removed nodes' disks are outside the promise, so the missing member might be the change's only witness.

A write-off is an entry in the Raft log, or part of a new group's first state, and lasts until the next recovery point. A later cold start [does not heed it](bugs/355-remembered-write-off.md), since it may be reading an old copy. It is refused if those written off and those with empty disks are more than f.
The operator may be wrong, and the node alive: then it is like a frozen process with a stand-in, which the promise covers.

## How we know
The model has one write, Raft's commits as single steps, sealing, recovery points, cold starts, catching up, and a minority that is rewound, run twice or written off. Members may stop taking steps at any point.
It leaves out changes of membership, which have [a model of their own](founding.md#how-we-know), trimming within a view, and the two askings of a roll call, which the stories and random runs cover. The checker is `stateright`.

| Members | Views after the first | Cold starts | States |
|--:|--:|--:|--:|
| 3, with restarts of sound members | 1 | 1 | 172,520 |
| 3 | 2 | 1 | 1,252,783 |
| 4 | 1 | 2 | 532,485 |
| 5 | 1 | 1 | 1,819,697 |
| 3 and 4, Raft alone | 1 | 3 | 16,497 and 193,600 |
| 4, with restarts (by hand: `--ignored`) | 1 | 1 | 5,279,586 |
| 4 (the same) | 2 | 1 | 29,469,579 |
| 6 (the same) | 1 | 1 | 30,449,815 |

Nine weakened rules are each caught, in 5 to 14 steps: sparing one more at a start or in a recovery, a quorum of k + f, no recorded group number, a write-off that does not count as a loss,
no seal, a restarted disk that is trusted, a tail that is not logged again, and a recovery point for an old view. For the first, the checker's shortest path is the table above, on three members.

A recovery also refuses if over f members report a lost disk. `model/marks.rs` has the marks by which one node decides that, through four views in which it joins, stops and is emptied at any step: 1,006,066 states.
A disk that lacks what its node acknowledged always shows. A first disk never counts as lost, unless it is a founder's whose first process saved nothing. Eight changed rules are each caught, among them those of bugs 147 and 148. It leaves out damage, and disks that are put back.

In the random runs a blackout may leave nodes down or written off, and the last one demands service without them, with f disks wiped or put back. The audit's blackouts do the same on real processes.

## Limits
- A cluster of 599 or 601 spares nobody. If this matters, choose an even size: it tolerates as many losses as the odd size below it.
- Until the restarted members have read their logs back, a further view change waits as the start did, and a write-off must be given again.
- A write-off that no leader has taken lapses after 16 s of its node's running time. Until then it may take effect, even if the member has been back meanwhile.
