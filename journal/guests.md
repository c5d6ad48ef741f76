# Guests

## The problem
Every process that ran a closure had to be a member. Tried as a new user would: `gunicorn -w 4` did not boot, a cron script counted as a failed node
between its runs, every worker held the operator's secret, and stopping 48 of 50 workers took down a cluster whose five servers were healthy.

The hub already allowed for better, since no write counts until it has accepted it. What was missing was an identity that costs nothing, a way to learn
the fate of records after a view change, and a reason to trust the hub's other end.

## Where a guest's outcomes are logged
A member's list of accepted records is one internal object, named by its 16-bit id. A guest borrows an id from the upper half, so links, the directory and
the log work unchanged. The list's `incarnation` field holds the tenancy (the view, and a count), so **nothing that is stored has changed.**
A seat's next tenant overwrites the list. So the question is which seats a view lends.

| Option | Why not, or why |
|---|---|
| An object for each guest | It needs collecting, and more internal ids, which would take ids that users' keys may have |
| Two banks, and a count of live views in the recovery point | It changes Raft's stored state. And a guest that sleeps through two views is in doubt, even if it is the only guest |
| The view's id modulo the number of banks | Views that fail use up ids, so two live views in a row could get the same bank |
| **A seat's rank, XOR the view's id with its bits reversed** | Chosen. With n ranks in use, no seat returns for 32,768 / n views |

The price: if one view fails between two live ones, they share the seats beyond the first 8,192 ranks. A guest there is in doubt only if the new tenant's
commit is durable before it has read its old seat.

A rollback of all disks uses view ids again, and so tenancies. The list therefore also has [a name that the guest drew](bugs/507-guest-outlives-a-rollback.md), and a guest compares views' ids [only along one line](bugs/2120-guest-serves-a-restore-that-came-back.md).

A signed ticket was planned, and is not needed. Any user may read everything, so reading an old seat needs no leave. Resuming a tenancy needs the guest's own
random key, which the hub keeps in memory for as long as the tenancy can be resumed at all.

## Bounding a guest's memory
A request waits in one of six places, and outlasts its session in two. Counting at each exit would put work on every member's path, and would break whenever
somebody adds a seventh. So a guest's request or record carries a charge, which is lifted wherever it is dropped (`types/charge.rs`). A member's has a null pointer there.

Unread answers and lists of refused records have no message to carry a charge, so the hub adds them up five times a second
([487](bugs/487-unread-answers-have-no-total.md), [488](bugs/488-refused-records-have-no-total.md)).

The hub's walks over its sessions now look only at those that owe something or wait, and the tick only at guests that are busy.

## The port
Handshakes, passwords and pipes are on a thread of their own. The event loop then adopts the socket, with its TLS session, so a packet crosses no thread.
A guest is redirected if it reached a member at that member's own address, and piped otherwise. Trying the hub's address first would cost a timeout behind NAT,
and would send a password to whatever has that address there.

## Tokens
A clock for each guest would overflow the sweeper's one object. The first plan was the hub's clock plus a margin. **That is wrong:** the sweeper takes a stamp
that it has seen to vouch for all earlier ones of that clock, so one stamp from the future cuts the others short. The margin belongs to the sweeper. Guests' stamps
are of a clock of their own name, and their receipts get two retentions. That was not enough: now [no stamp ages a token](ageing.md).

## Forks
`parking_lot` queues sleeping threads in one table for the whole process. A child inherits it with the parent's threads in it, and the C library gives their stacks
to the child's first threads. So a child that connects afresh could corrupt that table, or find it locked. This is reasoning: no hang was seen first.
The runtime now has locks that are one futex each (`os/locks.rs`). The standard library's would not do, since the event loop would starve other threads of its lock.

## A side door
Effects can be taken from a client before its poll. That was added while guests were being built, and would have sent a guest's receipts for flow control to no line.
Only `Party` offers it now.

## Figures
Real processes on one 32-core machine, one run each, before members lent their segments. The first three are from `crates/harbor/examples/guest_figures.rs`, with nine members on loopback and no TLS.

| What | Result |
|---|---|
| Connecting and a first commit, with three hubs | 2.4 ms at the median, 4.5 at p99 |
| From 2 workers to 500 and back by SIGKILL, all on one key. The 498 commit twice a second each | The two steady ones waited 7.4 ms at most. No view change |
| 10,000 guests in 20 processes on nine hubs, 197 new ones a second, and a hub killed | 143,690 commits in 6 s, each right. None failed or was unknown. One view change |

The main job with `--servers 24`: a million objects, 4 s after 2 s of warm-up. It is under a weaker promise than 600 members give, and no delay is added between a guest and its hub. All runs verified.

| | Commits a second | p50 / p99, ms | In the log, ms | µs a commit |
|---|--:|--:|--:|--:|
| Flat, with default settings. The host took 6 s of processor time away | 147,600 | 71 / 106 | 40 | 126 |
| Flat, `--epoch-interval-us 7000`, which also fixes the other intervals | 148,300 | 49 / 65 | 21 | 106 |
| Peak, with default settings | 140,500 | 126 / 2,334 | 37 | 130 |
| Peak, `--epoch-interval-us 7000` | 132,700 | 417 / 3,478 | 205 | 131 |

So with default settings the flat job misses its aim, and **the peak is not held.** The default interval between epochs is that for 600 disks on one machine, though only 24 write.
At the peak the time goes to the directory. The likely cause is that guests hand no object to each other, but that was not tested.

In the simulator 2,300 random runs with guests passed. In 21 of 2,000, all with few seats, a guest in doubt found its seat lent again.
Mangled and replayed frames found [one bug](bugs/430-token-outlasts-a-hostile-guest.md). 11,000 mangled connections to a real port found none.
