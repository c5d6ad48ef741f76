# Writing to large collections

**Decision.** Many changes to a map are made leaf by leaf, and the new parts of a Redis transaction come in one trip at its end. A writer of a sorted set declares what its ends will need by the time of its turn.
Trimming the lowest members leaves their names, which later writers sweep. The stored form is [as it was](collections.md). The code is `tree/batch.rs`, `tree/sorted.rs` and `tree/hints.rs`.

## The problem
A rate limiter, a script on a sorted set of 5,000 with 50 callers, cost 1,800 µs of processor a call, and on a set of 50, 170. A `ZADD` of 1,000 members was 35 times slower than in Redis.

Both came of trips. A body that finds a part missing gives its turn back, and on a busy set loses its run. All 50 who wait find the same part missing.
- A script declared no part of a sorted set.
- A trimmed member's name lies in a leaf that nobody can know beforehand.
- The highest leaf splits every 23 calls or so, and the piece that goes on growing got a new number.
- Each split fetched its new name in a trip of its own, which asked again for all objects so far.

## What was built
| Change | Takes away |
|---|---|
| `RawMap::change` sorts its changes, fetches a level at a time, and rewrites each leaf once. `ZADD`, `ZREM`, `SADD`, `SREM`, `HSET`, `HDEL`, the collector and the new `Map::extend` use it | `fill`, which only an empty sorted set had, and each command's own loop |
| Redis takes a split's name for free, and checks all such names in its last trip. If one was taken, the job runs again and guesses at nothing | A trip for each split, in pipelines and scripts too |
| The piece that has the change keeps a split node's number | |
| A script declares both ends of a sorted set, and the leaves of its arguments as names. A writer at the low end adds three more leaves, and one at the high end the next four names | |
| Trimming leaves stale names, up to an eighth of the members or 4,096. Whoever adds or removes a name removes those in its leaf that point below the lowest member | A leaf, and a trip, for each trimmed member |

## Figures
Five processes of the development build, with their logs in memory, on a 32-core virtual machine at a load of 15 to 150 from other work. One run each, so trust only large ratios.

| Processor µs a call, on all nodes | Before | After | A set of 50, after |
|---|--:|--:|--:|
| The limiter: 5,000 calls in 2 s | 1,801 | 393 | 167 |
| A window by count, where every call trims and adds | | 456 | 276 |

The limiter went from 554 calls a second to 5,480. It now reaches its limit, so over half its calls are refused and add nothing. The second row is the fair one for a write.

| Elapsed ms, one client, random members | Before | After | Redis 7.0 |
|---|--:|--:|--:|
| `ZADD` of 1,000, to 10,000 | 55 | 24 | 2.1 |
| to 100,000 | 107 | 62 | 3.1 |
| Loading 10,000 that way | 407 | 135 | 24 |
| Loading 100,000 | 9,943 | 4,090 | 310 |
| A pipeline of 1,000 `ZADD`s, to 100,000 | 149 | 91 | 7.2 |
| `SADD` of 1,000, to 100,000 | 31 | 23 | 1.0 |
| One `ZADD`, to 40 at most / to 100,000 | 0.56 / 0.58 | 0.63 / 0.67 | 0.03 / 0.04 |

**Loading in random order is not yet in proportion to size.** A command logs each leaf that it touches, 1.5 KB for a member of 30 bytes. So a member costs more until the set has more leaves than the command has members, and only then levels off.

| Processor µs a member, on all nodes, 1,000 a command | Up to 10,000 | to 100,000 | to 200,000 | to 400,000 |
|---|--:|--:|--:|--:|
| `SADD` | 9 | 31 | 47 | 60 |
| `ZADD` | 17 | 102 | 162 | 163 |

A profile of such a load is flat. Copying leads with 12%, page faults come next, and no function of the tree has 2%. So only fewer bytes would help.

| Processor µs a command, adding and removing one member | A set of 40 | of 100,000 | A sorted set of 40 | of 100,000 |
|---|--:|--:|--:|--:|
| One at a time | 1,137 | 1,064 | 1,233 | 1,145 |
| In pipelines of 16 | 80 | 92 | 72 | 136 |

## Options not built
| Option | Why not |
|---|---|
| Random names for new parts, which need no check | A run that starts over would need other objects, and lose again |
| Trimmed names on the garbage list | Every call would write that one object of the whole cluster |
| Purging trimmed names 64 at a time | All who wait would find the purge due, and fetch its leaves |
| One transaction for all of a node's callers of a key | Budgets, hang-ups and errors are each connection's own |
| Buffers of changes in inner nodes | A scattered load would log far less. But it is a new stored form, every reader would need the whole path, and `ZADD` would still read each name's leaf, to count the new members |
| Smaller leaves | A read of a whole collection would reach the limit on objects sooner than the manual says |

## What it costs
- While a set has stale names, `ZSCORE` of a member reads a second leaf, which is not foreseen. That used to last seconds, and now holds for any large set that is popped from its low end.
- Such a set stays large until those names are swept, or it is empty.

## Wrong guesses
At first only adding a member swept. So a job queue that was only drained kept all its stale names to the end, and `ZRANDMEMBER` would draw those for up to 128 rounds.

The name that a split *guesses* from its hints was once taken for free too. Such a name can be a live part's, which the run then could not see, and its error left the run before the check.
The simulator found that in 2 seeds of 200. Now only names that are really given out are presumed, and they are checked before such an error counts.

## How we know
`change` is compared with a `BTreeMap`, and wide commands with a real Redis. Tests count the trips of wide commands, and the calls of a window that need a part which they had not declared 50 calls before. One takes a split's name beforehand.

Real names all but never collide, so once we cut them to 20,000 values. Nine seeds of the comparisons then met a taken name 198 times, and gave Redis's answers.
That trial also needs `Tree::name` to pass over a name that comes twice in one split, or it loses members. With 63 bits we accept that chance, as for a collection's id.
