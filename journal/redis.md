# The Redis protocol on top of the library

**Decision.** Redis commands are ordinary transactions of the library, so any keys may go together, on any node. All that has arrived on a connection runs as one transaction, and connections share a few event loops.
Lists, hashes, sets and sorted sets are the library's [collections](collections.md).

Measured on a 32-core Xeon virtual machine with one virtio disk, which was very busy (load about 160), so we
compare processor time: that of one whole `harbor node`, under `redis-benchmark` with 50 connections, one run each.
`WATCH` has [an entry of its own](watch.md).

| µs of processor a command | first version | now |
|---|---|---|
| `SET`, `GET`, random keys | 59, 59 | 80, 68 (the same code: this is the noise) |
| `SET`, pipelines of 16 | 8 | 7 |
| `EVALSHA` of one `INCR` | 200 | 85 |
| `LPUSH` onto one list, growing to 100 KB | 170 | 136 |
| `HSET` into one hash, growing to 10,000 fields | 595 | 364 |

## A few event loops
Connections share up to four threads, each a `tokio` loop. The listener's is the first, and another starts for each 64 connections.
A socket is not read while its commands wait, which is how a busy node holds its clients back.

At first each connection had a thread, so that it could simply block. That allowed 10,000 threads, and cost two wake-ups a command.
Four runs of each in turn, with the data in memory, on the same machine at a load of 40. The second build also has other changes, such as suspended bodies.

| Thousands a second (µs of processor a command) | A thread each | Loops |
|---|---|---|
| `GET`, 1 connection | 3.7–6.1 (135–170) | 2.9–10.7 (78–233) |
| `GET`, 50 | 16–40 (52–60) | 23–79 (20–45) |
| `SET`, 50 | 14–38 (56–65) | 23–72 (21–44) |
| `SET`, 50, pipelines of 16 | 168–387 (5.1–6.1) | 172–469 (3.1–5.2) |
| `SET`, 1,000 | 21–36 (87–106) | 33–62 (30–41) |

For one connection, and for pipelines, the noise is larger than any difference. In two earlier sets of three runs, on the disk, pipelined `SET` was
slower with loops (155–297 against 277–364), though it took less processor time. A loop for each 16 connections was no faster than one for each 64.
An idle member of a 40-node cluster has 5 threads either way, and 3.8 MB where it had 3.6.

## A pipeline is one transaction
One transaction for each command would have to be chained to keep the order, and the library has no chains.
So all commands that have arrived run in one body, each in a layer of writes that is dropped if it fails. If the
whole fails on a limit it certainly changed nothing, so we halve it and try again, until the culprit stands alone.

That has a price, which we saw only under [the comparison with peers](peers.md): the deeper the pipelines, the *lower* the rate. Any two transactions of 500 keys
shared a hot one, so 36 connections formed one line, and nine nodes ran one body at a time. Now a connection takes a quarter fewer distinct keys whenever it waited for others longer than
for its own body and commit, down to 32, and widens again when it did not. With 4,096 scripts open the rate went from 13,000–18,000 a second to 25,000–33,000 (three runs each, on the EPYC).

**Wrong guess:** that a long wait is proof of others. A lone loader waits as long for 400 cold keys, narrowed itself, and lost half its speed. So the scheduler must also have seen another
writer in one of the transaction's lines. A connection still commits one transaction at a time, which is why 1,024 connections do half as much again as 36.

## Lists and hashes
They were first packed into one object each, so a push cost the list's size, as in the table above. Now they are [the library's collections](collections.md).

## Sets and sorted sets
**A set is the library's map with empty values. A sorted set is one ranked map that has each member twice,** under its score and under its name.
Every range, by score, by name or by rank, is first turned into two ranks. So one piece of code reads, counts, stores and removes ranges, and `LIMIT` skips nothing one by one.

| A sorted set as | Verdict |
|---|---|
| Two maps | Two roots under one key, and `RENAME`, `COPY`, expiry and garbage would each have to know. Not built |
| One map with no counts | Distant writers would not conflict, but `ZRANK`, `ZCOUNT` and `ZRANGE 5000 5010` would read all that comes before. Not built |
| **One ranked map** | All writers of one large sorted set take turns at its top node |

Five nodes, 50 connections, 100,000 members in one key, single runs of the development build on a 32-core EPYC virtual machine at a load of 26 to 36. Trust only the ratios.
The first two rows are of 4,000 commands each, and the last of 50,000, by `COMMANDS="SET SADD SPOP ZADD ZPOPMIN ZSCORE ZRANGE LPUSH BRPOP" scripts/bench-collections.sh redis`.

| Commands a second | `SET` | `SADD` | `SPOP` | `ZADD`, new | `ZADD`, moved | `ZPOPMIN` | `ZSCORE` | `ZRANGE 0 9` | `BRPOP` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Singly | 6,900 | 2,800 | 1,300 | 2,300 | 840 | 1,100 | 16,000 | 15,000 | 5,400 |
| Pipelines of 16 | 50,000 | 18,000 | 3,000 | 4,100 | 1,700 | 3,700 | 31,000 | 70,000 | 7,200 |
| Singly, for longer | 30,000 | 23,000 | 3,200 | 5,500 | | 1,600 | 48,000 | 40,000 | 9,800 |

The slow ones cannot declare all that they touch: a random leaf, or a member's other entry, which only the first one reveals. Nothing has been done about that.

## Blocking pops
**A blocking pop is the plain pop in a transaction of its own, whose body retries on nil.** The Redis layer keeps no list of waiters, and knows nothing of who pushes. So a push through
any node, a script, a `RENAME` or the library wakes it, and a receipt of `ONCE` works as for any command. An empty collection is a missing key, so after one push and one pop the other waiters see no change, and sleep on.

- **The timeout is the body's.** It goes by the session's clock and `wake_after`, and not by `Transaction::timeout`. The simulator can then run it, and the last run can store its nil in a receipt.
- **Cancelling is not enough when a client hangs up.** A cancel ends a wait, but a run that is already on its way takes the item. So the body also looks, after its pop. Without that look, 4 of 100 simulated runs lost an item.
- **The session still awaits the outcome,** because a client that has closed only its own half can read an item that was taken just before.
- **It never shares a pipeline's transaction.** A first try among the other commands would save a commit when there is an item, but a nil there would have to undo the commands after it. So pipelined pops are no quicker than single ones.
- **The socket is read while its pop waits,** since a close arrives only behind all that was sent before it ([bug 14](bugs/14-closed-connection-takes-item.md)).
  Where there is no room to read, a closed client looks just like one that is held back: its FIN waits behind its data, so not even `POLLRDHUP` shows it. Only a byte sent to it would, and RESP has none to spare.
  So such a pop waits on, but reads before it takes ([bug 52](bugs/52-overload-resets-connections.md)).
- **An item is lost if the connection breaks between its pop and the reply,** as in Redis, and no server can prevent that. RESP has no acknowledgement. So a client that read the reply and then broke looks
  just like one that broke first, and to put the item back would deliver it twice. `ONCE` and `BLMOVE` let the client say which it was.

## Applications
Each was run first on Redis 7.0.15, with the same script. [The manual](../docs/redis.md#applications) has the results. We had picked Dramatiq for the tests, and it passed 53 tasks.
But its broker's script calls `KEYS` once a worker has been silent for a minute, which no short test shows. Made to take that path, it failed. `KEYS` stays out of scripts:
no object stands for "all keys", so nothing could keep a new one from appearing in the middle of the transaction.

## Lua
The first version made a fresh state for every script: perfect isolation with no thought, and, we guessed,
cheap beside a commit. It was not. Commits are shared, while bodies run one after another on the node's thread, and
the profile was all string tables, bytecode checks and collection. Now each thread keeps a state and its
compiled scripts, and a script gets empty tables of its own that show the shared ones.

A hook every 100 instructions is not a time limit by itself. These get past it, and each has a test:

| Trick | Answer |
|---|---|
| `pcall` around the loop | The reason for stopping is kept in Rust, and `pcall` raises it again |
| A loop in `xpcall`'s handler, where Lua turns hooks off | Ours runs the handler after unwinding |
| A pattern that backtracks, inside one C call | Our own matcher, which watches the clock; compared with Lua's on random patterns |
| `string.rep("", 2^31)`, `table.insert` at -2^31, `table.sort` | Wrapped |
| A result whose 30 tables share parts, and unfold to 2^30 | Results and JSON are charged as they are built |

The one crate that we found with cjson's own C code binds another Lua wrapper; the others are thin layers over
`serde_json`, and we did not try them. We parsed with `serde_json` at first, but it is stricter than cjson. So a short reader and a short writer of ours follow cjson's habits.
`bit` and `cmsgpack` are Rust too, the latter on `rmp`, and are compared with Redis's on random numbers and random bytes.

## Expiry
A heap of deadlines at the writing node would be prompt, but dies with the node, so a scan is needed anyway. A
durable index would add a contended object to every such write. We kept the scan, and the homes now have [an index in memory](memory-limit.md) for when there is haste: one node reads 2,560 objects
a second, and does not rest while over 5% have expired. Each page [costs a round](scans.md). On 5 million objects a pass takes over half an hour, which costs memory and never an answer.

## What the real Redis taught us
The differential test compares every reply byte for byte. It corrected us on how an unknown command quotes
binary arguments, and on `**`, which in Redis does not match the empty key. We had expected `INCRBYFLOAT` to
differ, and so use 80-bit floats in software: with doubles, 0.1 + 0.2 is not 0.3. Two things we do not copy:
`LPOS ... RANK -9223372036854775808` overflows in 7.0.15, and the script `error({})` crashed it.

With sets it found that 7.0 refuses most blocking pops in scripts, and that a `BLMOVE` that times out gives a nil array, though in a block it gives a nil string. Three more things we do not copy:
a timeout of `inf` is called negative; `ZSCAN` of a small set writes 1e17 in full, unlike every other command; and a large sorted set seems to keep the sign of a zero, which a small one drops.
