# Waiting: `retry` with no polling, no lost wake-up and no herd

**Decision.** A waiter is a request that its hub keeps, with the values that its last turn saw. The hub also keeps a copy of those objects. Nobody can write an object without taking every copy,
so the hub learns of each change from the directory's ordinary orders. It then lets the oldest waiter's request in again, and compares the values *in that turn*. The member gets a grant only if one differs.
The directory, the log and recovery know nothing of it. The code is `hub/waiters/` and `member/waiting.rs`; [the promises](../docs/promises.md#waiting); [traps 56 to 63](traps.md).

## The problem
A crane could wait for its queue only by polling. Haskell's `retry` is the known answer, but it wakes every waiter on an object at each write. Here that is a thousand turns on one key for each item.

Two needs pull apart. One item must not run 1,000 bodies. Yet a flag must wake all 1,000, and waiters on one key may have different conditions. Harbor cannot see a condition. It can see that a body is a function of what it read.
So if the first waiter takes the item, and the object is again what the others saw, they need not run. That is always right, and needs no word from the program.

## Where a waiter lives
| Option | Verdict |
|---|---|
| Its member caches a copy, and the recall wakes it | The least new code. But a hub lets only one member cache an object, and only up to 16 KiB. And every node with a waiter would take a turn for each item, only to find the queue empty. Not built |
| The home keeps the waiters | One place to choose one waiter. But a home hears of a write an epoch late, and its list must be rebuilt after a failure. Not built |
| Waiters are data in the queue, as in Redis | Each wait is a durable write, a dead waiter must be cleared out, and it does not compose with `or_else`. Not built |
| The program names a *class* of waiters that would all do the same | It would help a lock that holds its owner's name. But a wrong class loses a wake-up, and the queue does not need it. Not built |
| **Its hub keeps the request** | A wake-up is a grant, so revoking, fencing and admission already handle it. The work for an item grows with the hubs, and not with the nodes or the waiters |

## Whom to wake
Simulated: 600 nodes in 3 sites, 1,000 waiters spread over all, 10 pushes, three seeds. Bodies take no time. Messages include the log's, for the push and the pop. The push is durable after 16 ms.
The flag has 1,000 waiters on 25 nodes, and is durable after 29 ms. The losers are in [`experiments/waking`](../experiments/waking/README.md).

| | Bodies for one item | Messages | The pop is durable, ms | Bodies, if they go on to discover | The flag's last waiter, ms |
|---|--:|--:|--:|--:|--:|
| All, as Haskell does | 996 | 19,000 | 22 | 996 | 28 to 29 |
| All, compared in their turns | 1 | 14,500 | 22 | 61 to 66 | 28 to 29 |
| One at a time in each cell | 1 | 6,200 | 21 | 7 | 350 |
| **Rounds of 1, 4, 16, ... in each cell** | 1 | 6,200 | 21 | 7 | 28 to 29 |

A round ends when its transactions have committed or are waiting again, and not with their turns: a body that discovers an object gives its turn back with the item still there.
After 100 ms the next round begins anyway. So rounds only save work, and no wake-up depends on a member.

## A steady stream
We first compared every turn. That was exact, one body for each item, and we took it for finished. A story with a stream of pushes showed otherwise. A turn that is compared must wait for the one ahead, and so takes no handoff.
That costs a round trip to the hub for each item, on the hottest of objects. Now, once four of a round have committed, the next is of four times as many, who take handoffs, and are not compared.

Simulated: 60 nodes in 6 cells, one queue, 2 s of pushes from all nodes, one seed. Median ms from a push's submission until as many pops are durable, and wakings for each item:

| Items a second | Always compared | **With handoffs** | Pops that never wait |
|---|--:|--:|--:|
| 1,000, with more waiters than items | 37; 1.0 | 32; 2.0 | |
| 2,000 | 129; 1.0 | 46; 2.4 | 36 |
| 4,000 | 559; 1.0 | 63; 2.3 | 44 |
| 4,000, to 1,000 consumers that come back | 78; 0.3 | 52; 0.4 | |
| 10,000, the same, for 0.8 s | 242; 0.1 | 72; 0.3 | |

With rounds cut off after 25 ms, a tour outlasted them, their commits did not count, and the third row was 405 ms. At 200 ms it is as at 100.

## Fairness between cells
The pusher's hub wakes its waiter as the push commits, and the others hear only that their copy is gone. So [it took every item](bugs/573-nearest-cell-takes-every-item.md).

| Option | Verdict |
|---|---|
| A hub that loses its copy lets a waiter in, without fetching first | Its request still climbs the tree, and the near one does not. Not built |
| Every hub delays each round at random | All pay, though no other cell waits. Not built |
| A hub that has won several times holds back | The second nearest then wins. Not built |
| **A hub that has been passed over for 200 ms tells the others, and each yields once to the oldest claim** | `hub/waiters/claims.rs`. The directory knows nothing of it |

A yield ends when the claimant's waiter commits, or after 100 ms. A hub cannot tell a waiter that was passed over from one that wants another value, so a fruitless claim is repeated after 0.4 s, 0.8 s and so on, up to 6.4 s.
Waiters that only read the object neither claim nor yield. A claim and its withdrawal are one message each to every other hub. Within a cell, a waiter that is woken in vain now keeps its place.

Simulated: 60 nodes in 6 cells, one seed. The pusher's cell has a waiter for every item, and each other cell has three. Without claims, 60 items that are 50 ms apart serve none of those 15.

| An item every | Items until all 15 are served |
|---|--:|
| 1 s | 18 |
| 50 ms | 18 |
| 2 ms | 45 |

## Why no wake-up is lost
1. A transaction is suspended only in a turn in which what it read still holds. One that ran on a snapshot or on cached objects takes a turn first. So the hub has those values, and a copy of each object.
2. A write at that hub goes through its copy. A write elsewhere takes the copy away, and the hub then fetches it again. A watched copy is not evicted, even of an object that does not exist.
3. The hub wakes waiters until none is left who saw another value.
4. Whatever makes the hub forget a waiter ends its member's session. The member then runs all its waiters again. That also covers a waiter that saw a write which was then lost.
5. The member does learn that its session has ended. We had assumed so, but a member with only waiters sends nothing, and `Fenced` is sent over the very link that failed. So the hub now repeats it each second.
6. That link may never come back. So a node with waiters, however many, pings its hub on the control lane every 1.2 s (`member/heartbeat.rs`). Without answers it runs its lease, as if it had open transactions: it gets another hub, or fails its waiters.

A lost copy is fetched for reading. Two hubs that fetched it for writing would take it from each other for ever.

A timeout runs the body a last time, and commits that as a read. Failing the transaction on the spot would be cheaper, but a cut-off node could then say "still empty" of a full queue.

## Measured
Nine real processes in three cells, on one 32-core EPYC virtual machine at a load of 24 to 33 from other work. Three runs of 200 pushes on a `Queue`, from any node. Medians in ms from the push's submission, with the p99:

| | The push is durable | The waiter's body runs | The pop is durable |
|---|--:|--:|--:|
| One waiter | 2.3, 2.3, 2.9 (7 to 8) | 0.9, 1.2, 1.1 (4 to 6) | 2.7, 2.8, 3.9 (8 to 13) |
| 1,008 waiters | 2.2, 2.1, 7.9 (10 to 47) | 1.1, 1.0, 3.9 (2 to 14) | 2.6, 2.4, 10.2 (10 to 57) |

And two runs of 807da58 on such a machine with nothing else running ([data](../results/wake-times.csv)):

| | The push is durable | The waiter's body runs | The pop is durable |
|---|--:|--:|--:|
| One waiter | 2.5, 2.2 (3.4, 3.1) | 1.2, 1.0 (2.1, 1.9) | 3.0, 2.6 (4.3, 4.2) |
| 1,008 waiters | 2.6, 2.4 (3.5, 3.2) | 1.2, 1.0 (1.8, 1.8) | 3.0, 2.8 (4.2, 4.2) |

The waiter runs before the push is durable, since the objects move on at the commit point. Each run's 200 pushes ran 200 bodies.
In 10 s the nodes sent 68 to 72 messages beside their heartbeats, with 11,000 idle waiters and with none: the root looks for dropped collections. In the simulator, 10,000 waiters send none in 30 s. A node's ping to its hub is a heartbeat too.

```sh
cargo run --release -p harbor-stm --example wake_times
```

A transaction that does not wait sends the same messages as before. The smallest `run_async` on one node takes 3% more instructions, 20,400 for 19,800. About half of that is the allocation that lets its `Pending` cancel it, which `submit` does not make.

`harbor sim --waiting` adds waiters to the random runs, and checks after the faults that none is left whose condition holds. Three planted bugs fail it within the first ten seeds. A fourth, telling `Fenced` only once, fails its story.
Of 8,000 fresh seeds on a draft one failed, because the simulator had sent a cancelling to the wrong twin. Another 8,000, on the code with handoffs, all passed.

## What it is bad at
- **An object that never returns to the same bytes,** such as a berth with its ship's name, or a queue with counters. Every change runs every waiter, as in Haskell. Let them wait on a `Queue` of free berths instead.
- **Equal shares.** In a fast stream the pusher's own cell still gets most, and a pop that has not waited may get in first.
- **A view change** runs every waiter's body once. Keeping the values at the member too would spare the runs but not the turns, at the price of a copy for each waiter.
- **Memory.** Nothing bounds the waiters, or the copies that they pin at a hub.
