# Messages

**Decision.** A published message is a note in its transaction's record, so it is logged, ordered and read as [the feed](feed.md)'s changes are. A subscriber is a reader of the feed that begins at the present.
A node with Redis subscribers is one such reader, and relays to its connections. [The manual](../docs/feed.md#messages) says what users get.

## The problem
Celery, Bull, Socket.IO, Channels and Redisson's lock all need publish/subscribe at their defaults. And a program that writes and then announces it can do one without the other.

## How a message leaves its body
| Option | Verdict |
|---|---|
| Sent after the acknowledgement, by the node | No log and no delay. But a node that dies between the two has committed and said nothing |
| A write to a hidden outbox object, which the describer turns into a note | No change to the core. But publishers that share an outbox take turns, a fresh one costs a trip, and its value stays behind |
| A field of its own in the body's last step | Clean, but every place that asks "has it written?" must ask twice: the shelf, the budget, a hush, whether an outcome is in doubt |
| **A write to an id that no object has** | All those places are right as they stand. The member leaves it out of what it must lock, and moves it into the notes as it makes the record |

Two places did need a word. A body that has only read commits on its snapshot with no record, so one that publishes must take a turn: that is the planted bug. And a hub sends a procedure that publishes home, as it does any that writes what it has not locked.

## No set-up, and no cost while unused
**Stamps had been off unless something was watched.** Two messages need them too, if an object passed between their hubs. But a stamp rides on an object's version, so following every version would soon make all as long on the wire as the hottest object's.
Now stamps begin at 2^21, and a hub heeds no lower version. Until a record has notes, nothing changes. A hot object that gets that far by itself only starts the stamping early.

**Messages are kept by bytes, and not for seconds.** Ten seconds was the first thought. But a library's subscriber fetches only when it is asked, so a program that subscribed, worked for a minute and then looked would have got an error on a nearly idle cluster.

The main job pays one comparison for each record at the member, and each home looks at its empty index once in an epoch.

## Redis
**Every node with subscribers reads all messages,** as in Redis Cluster. Filtering at the hub would need its set of channels there, and a pattern defeats that. A node with none reads nothing.

**`SUBSCRIBE` waits for the present position.** Without that, a message that was acknowledged before the subscription could still arrive, which never happens in Redis.

**`PUBSUB` counts all nodes.** We had meant to count one node's, as Redis Cluster does. But Socket.IO asks `NUMSUB` how many servers must answer it, so with its ends on two nodes it would return too few answers, and no error.
A key for each channel would make every subscription a write, and need leases. So one key lists the nodes that relay, and those are [asked by letter](redis-bounds.md#the-census). `PUBLISH` still replies with its own node's count: it would otherwise take two more commits.

## What it costs
[A message takes as long as a commit](../docs/features.md), since it is one. That is 20 times Redis's delay for one subscriber, and under three times for a hundred. Sending before the sync would match Redis, and announce commits that are then lost.

## How we know
Celery, Bull, Socket.IO, Channels' pub/sub layer and Redisson's lock ran at their defaults on five nodes, once through one node, and once with each connection going to the next node. Celery is a test.
In a quarter of the runs of `harbor sim --feed` nothing is watched, and every writer and some readers publish what they read and wrote. The subscriber must hear an order that explains them, each that committed, and none that was refused.
An audit with mirrors has subscribers too, and its blocks and scripts publish, the failing ones included. A transcript of 27 commands gives the same bytes as Redis 7.0, in both protocols.

## What we got wrong
- **Messages at first stayed behind at an early commit.** A `WATCH` loop that holds its keys commits the commands between `WATCH` and `EXEC` that way, so a `PUBLISH` there would have been answered and not sent. We found it by reading, before it had run.
- A session that is driven without its server has no relay, and its `SUBSCRIBE` waited for ever. The fuzzer drives one so. It is now refused.
