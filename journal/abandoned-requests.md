# Requests whose client has hung up

**Decision.** A Redis connection that is found closed while its node is out of service runs nothing more. On a node that serves, a close changes nothing, unless the client had [waited for a write](bugs/1750-write-behind-long-turns-counts-twice.md) for 500 ms.
No write begins without proof that the node works, and a connection that has been refused runs nothing more.

## The problem
Stock clients time out, hang up and send the request again. A cut-off node [kept every try](bugs/313-abandoned-request-runs-later.md), and committed them all when the cut ended.
But `echo INCR n | nc` also hangs up before its reply, and Redis serves it. On the socket the two look the same.

| Option | Verdict |
|---|---|
| Drop whatever a closed connection has left | It loses the requests of those who send and close |
| Drop a request that has waited long, if its connection is closed | A hot key or a long pipeline makes a healthy node's requests wait too. Later added, for a close that itself comes late |
| Refuse at once while out of service | Every failover would become errors, where it is now a delay |
| Compare the kernel's time of arrival with the last outage | It needs `TCP_INFO`, and tells only of the last byte |
| **Go by the node's state when it finds the connection closed** | Chosen. It keeps nothing for each request |

Only the last was built (`crates/redis/src/session/presence.rs`).

## How it works
- One task asks the node ten times a second whether it is in touch: it serves, hears a leader or has just committed, and has not waited for a quarter of its lease with no sign of a commit. After 500 ms of no, the node is out of service.
  That is a guess: a brief change of view should cost a client that sends and closes nothing, and most clients wait for seconds.
- The task then asks the kernel every 20 ms which connections are closed (`POLLRDHUP`). That sees a close behind unread input, and under TLS. It cancels those connections' transactions, and their `WATCH` turns.
  The cancelling is for a run that has ended, whose record would be sent again in the next session.
- Each run checks the connection as its last step. That is for a transaction that had no place yet, and for the rest of a pipeline. `FLUSHALL` checks at its commit point.
- **A write needs proof** ([835](bugs/835-abandoned-requests-commit-after-an-outage.md)): an answer of the cluster, under 500 ms old, to something that its connection asked [after the request had come](bugs/1312-request-at-an-outages-start-counts-twice.md). As a rule that is a read of no key. A closed connection always needs the read. That read [waits for a sync](bugs/1706-abandoned-write-behind-hung-disks.md), unless one has just been made.
- **A pause** shows as a gap of 500 ms in the driver's own loop (`runtime/pulse.rs`), or in what other nodes say (`views/absences.rs`). On waking, a run may end before anything else has run, so its check reads the driver's last beat, and asks the kernel itself if that is old.
  The node stays out of service for 500 ms more, since connections wait in the listener's queue.
- **A close that came before the outage** [does not count](bugs/732-stall-drops-what-was-sent-before.md), if the node has answered a read in between.
- **With no client, the task sleeps,** for its wake-ups were 4.6% of a plain member's processor time.

On five processes, go-redis 9.24 at its defaults, with 12 callers and a cut of 12 s, had 12 of 1,060 calls applied twice before, and 0 of 1,069 after. None failed in either run.

The simulator's Redis servers run the same task, and its clients hang up when they time out. So its histories are checked with withdrawals among them. It does not check that a request is dropped, and it does not pause sessions with their node.

## A second reader's trials
On five processes, a client sent `INCR` and closed, some 40 times a second on each node. The leader was killed and paused, and one node was slowed and parted from the leader. Nodes that were up lost one request, which was [bug 346](bugs/346-committing-node-seems-cut-off.md).
Pipelines of 300 blocks were sent and closed all through a cut and a pause of 4 s. Only the first ran, in whole blocks and with no gap.

Processor time for each command, in µs, on one node with 200 clients of `redis-benchmark`. These are test builds, three runs each in turn, at a load of about 80. Other changes since 7147bca1 are in the difference too, and the ranges are wide.

| | 7147bca1 | With this rule |
|---|--:|--:|
| `SET` | 62, 70, 87 | 63, 75, 80 |
| `GET` | 42, 44, 50 | 45, 50, 52 |
| `SET`, 16 in a pipeline | 8.3, 9.9, 9.9 | 10.1, 10.6, 11.8 |

## Health checks
A cut-off node [answered `PING`](bugs/572-cut-off-node-looks-sound.md), so no pool or proxy left it. Now it fails `PING`, and tells `ROLE`, `INFO` and `HELLO` that it is a replica with no master (`session/health.rs`).

| Option | Verdict |
|---|---|
| Fail when it is out of service, as above | A failover of over 500 ms would have a proxy drop every node at once |
| Make `PING` a read | It would hang for 8 s, and on a busy node wait behind others |
| Also refuse commands at once | A node learns late that a cut is over, so it would refuse what was sent after that. Promise 4 gives each transaction the whole time |
| **Fail when it has had no working majority for an election's time, or its lease has run out** | Chosen, and the only one built. It needs no traffic |

## Where the proof is asked for
| Option | Verdict |
|---|---|
| At the end of the run | It waits with its keys, and spends the body's time |
| In the core, as each record leaves | It also covers a request that was queued when the fault began. But that is one of the outage's first moment too, and the core would need a new state for runs that wait without their turns. Not built |
| **Before the batch is submitted** | Chosen. It holds nothing, and can always be withdrawn |

Beside other writes, a lone hub [answers it by a head count](proofs.md). A write that has waited for its keys [may ask again](bugs/1552-retried-redis-write-that-could-be-spared.md). A proof is dated by its answer, and not by its request. In a `WATCH` turn the proof is a confirmation of that turn, for another transaction could queue behind those who wait for it.

## The end of a refused pipeline
| Option | Verdict |
|---|---|
| Refuse what has been read | A pipeline comes in several reads |
| Refuse until the input pauses | A prompt retry falls within the pause, again and again |
| The same, and keep the last replies back until then | Built first. [A slow pipeline's rest ran](bugs/1313-rest-of-a-slow-pipeline-runs.md), and [guards met other users](bugs/1314-refusal-fails-the-next-users-block.md) |
| Then serve only a repeat of what was refused | The rest of 60,000 `INCR`s is a repeat, and a pool's next user is none |
| Close at once | Stock clients send a broken pipeline again, with the part that had run |
| **Refuse for ever, and close when the input pauses** | Chosen. No guess decides what runs |

We had wanted a client that has read `TRYAGAIN` to send again on the same connection. That cannot be had. One client sends `INCR`, reads the refusal, and repeats it. Another sends `INCR`, stalls as long, and sends the second `INCR` of its pipeline.
The node gets the same bytes at the same times, and TCP does not tell what a program has read. To serve the first is to run the rest of the second ([1623](bugs/1623-refused-connection-serves-no-more.md)).

The pause now only times the close. If it comes too early, the client has a broken connection, as after any fault of the network, and a stock client sends all again.
That does harm only if the pipeline's start had run, so there the node waits for a pause of 1 s, and 10 s in all.

## Guards
A close takes the guard away, and many libraries connect again unasked, so [a block could run without it](bugs/1551-block-runs-on-a-new-connection.md). But a guard that is kept must not meet a pool's next user. Only the client's library knows which of the two is sending.
It does tell: one that has had an `OK` to a `WATCH` says `UNWATCH` before it lends the connection.

| Option | Verdict |
|---|---|
| Refuse the `WATCH`, and keep the connection | redis-py lends it on at once, and its next user is refused |
| Remember the guard for the client's next connection | A guess at whose block it is, and no help at another node |
| Answer a refused `EXEC` with nil | It hides the outage, and is no answer to `UNKNOWN` |
| Refuse until the client says `UNWATCH` | A shared connection whose caller has left by an exception would be refused for ever |
| **Answer every `WATCH` with `OK`, and fail its `EXEC`. Keep a refused guard for one more request** | Chosen, and the only one built |

That request gets an `ERR`, which no client retries. `UNWATCH` gets its `OK`. A new `WATCH`, or anything but a block after a refused `EXEC`, gets no reply, so stock clients send it again. Each ends the connection.

## When the close came
The kernel can tell whether a close followed the last byte at once, which might [spare those who only send](bugs/732-stall-drops-what-was-sent-before.md). It tells when they arrived, though, and not when they left.
A request and a close that were seconds apart arrive together after a cut, from a proxy, at a paused machine, and from behind a full socket. Under TLS the closing alert is always the last byte.
So that rule would apply retried requests twice, and was not built. Nothing else differs between the two clients, so around an outage one must lose, and it is the one that was promised nothing by a reply.

## What is left
[The Redis page](../docs/redis.md#a-client-that-hangs-up) lists what can still be applied. A record that has been sent cannot be taken back. After a pause, a run that had passed its check races with the sweep.

**The libraries are left as they are.** A dropped `Pending` is documented to go on, and programs use that to send and forget. Python's cancel starts no further run, and says that one which has begun may commit.
Unlike a Redis client, both can learn the truth: with a deadline they get `DeadlineMissed` only if nothing was applied. And neither sends a transaction again by itself.
