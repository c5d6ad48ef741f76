# What one Redis client may cost the others

**Decision.** Work is paid for before it is done, by what is examined or built, and by whoever asked for it. Whoever cannot pay is made late, and is not refused. No command has a cap of its own.

## The problem
With a read-only password, one command could stop every node's Redis port for 20 s, take gigabytes, or push the feed's changes out: bugs [3103](bugs/3103-read-only-pubsub-wipes-the-feed.md) to [3109](bugs/3109-xack-with-a-long-group.md).
Each limit counted what a command returned. The costs were products of two things that each kept to a limit: names and repeats, patterns and messages, keys and connections.

The check is `crates/redis/tests/redis/bounds.rs`. It sends each command of streams, tables and channels with long names and many repeats, as a reader and as a writer, and watches the process's memory and another client's waits.

## Patterns
| Option | Verdict |
|---|---|
| Charge the relay for each pattern that it tries, and let it pause | The loop is free again. But the relay still falls behind, and then closes subscribers that have no pattern |
| A thread for the relay | The same, and one more thread on each node |
| **File patterns by their literal prefixes, and let each connection try its own** | Chosen. The usual `tenant:*` costs a search. A connection with 10,000 that begin with a star falls behind alone |

`PUBLISH` must answer with the number of receivers, so its body still tries the patterns that begin as its channel does. It holds no common lock, and keeps to its time limit. So such patterns slow the publishers of their node, as in Redis.

## The census
`PUBSUB` asked the other nodes by a message, and they answered by messages.

| Option | Verdict |
|---|---|
| Let only writers ask | Five lines. But Redis lets a monitor ask, and the answers would still wait behind a relay's backlog |
| Ration the read-only users' questions | Any rate pushes kept messages out in the end |
| Keep each node's subscriptions in keys | Each `SUBSCRIBE` would be a write |
| **Letters between the nodes, in no log** | Chosen. They go by way of the two hubs, whose links the cluster keeps working. Any may be lost, and is then sent again |

A dead node and a paused one look the same. To leave either out after 2 s gave wrong counts, and to wait for ever would make one dead node an outage of `PUBSUB`. So the asker waits for as long as makes a node cut off, and a node that learns that it was left out closes its subscribers.

## Waiters
A waiter takes about 1 KB at its hub for each key, and each write to one of them has it run in a turn.

| Option | Verdict |
|---|---|
| Charge members' waiters at the hub, as guests' are | The hub can only refuse. It does not know a member's users, so one reader could get every worker's pop refused, and the libraries' waiters too |
| Wait for a short form of the request, and then read by snapshot | Each wake takes two more trips, and distinct keys have no short form |
| **Room and a pace at the Redis port, and polling beyond those** | Chosen. Read-only users have their own. A command with up to 8 keys is as it was |

The room is for each node, so a hub holds up to 128 MB for each of its members whose clients fill both rooms.
