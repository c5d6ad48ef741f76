# Everything that Harbor promises

Taken from the brief and from the documents at `86b2857`. The list is frozen: ids do not change, and a promise is not kept by rewording it. [Later checks](promise-checks.md) have their own entry.
Where the brief and a document differ, the brief holds. Speed figures are left out.

N is the number of members, and f = ⌊(N-1)/2⌋. *Acknowledged* means that the client got a reply that is not `TRYAGAIN`, `UNKNOWN` or a broken connection.
A *history* is what every client sent and got back, with times on one clock, while every node is its own process. Sources are under `docs/` unless they have a path; *rustdoc* is that of `harbor-stm`.

The last column is the verdict at `86b2857`. **27 of the 92 are broken:** B2, B3, B4, B5, B6, B9, B10, D2, D8, D10, D20, D28, D30, D32, D34, D37, D38, D41, D44, D45, D49, D55, D56, D58, D66, D69, D79. Each bug has a file of its number in [`bugs/`](bugs). That is the check from outside alone: reading the code broke more, B1 among them. So "held" here does not clear a promise.
"69 histories" had 3.68 million acknowledged transactions and 877 faults, on clusters that began with 1 to 60 nodes. Not every history checks every promise. Nothing ran on more than one machine, or at 600 nodes.

## The brief

| Id | Promise | Source | How to check it from outside | At 86b2857 |
|---|---|---|---|---|
| B1 | "A transaction counts as committed only once it is acknowledged, and its writes then survive any minority of nodes crashing." | Brief | Append unique ids under load. Kill any f nodes, for good and with their disks. The survivors must read every acknowledged id | Held: 69 histories, of which 28 end with f nodes destroyed for good |
| B2 | "All committed transactions are strictly serializable, including reads of replicated read-only copies." | Brief | No cycle among the write-write, write-read, read-write and real-time edges of a history. Have readers return to keys that their node has served before | **BROKEN:** bug 2. Otherwise held in 69 histories |
| B3 | "No object is ever lost or duplicated. At most one writable version exists at any time." | Brief | All reads of a list are prefixes of one list; no id twice; balances keep their sum; a deleted key stays deleted; a census of idle keys at the end | **BROKEN:** bug 2. Otherwise held in 69 histories |
| B4 | "Nodes cut off from the majority may delay or refuse transactions, but never commit conflicting ones." | Brief | Cut off a minority, or exactly half. Nothing that was sent to it during the cut is acknowledged during the cut | **BROKEN:** bug 2. Otherwise held: 4,499 counted attempts on cut-off nodes, 20 long partitions or lost majorities, and 20 one-way or single-link cuts |
| B5 | "Once failures stop, every transaction that is submitted commits within a bounded number of retries." | Brief | After the last fault, every request on every running node is acknowledged: none is refused, none waits for ever, and no body or `WATCH` loop is retried without bound | **BROKEN:** bug 70, bug 42, bug 52. Otherwise held in 69 histories |
| B6 | A berth "wanted by 3,000 transactions at once" does not give "more aborts than commits", nor shuttle "without anyone finishing" | Brief, load failure 1 | 3,000 at once on one key, from all nodes, as commands, scripts, `WATCH` loops and bodies. All commit once; count the retries | **BROKEN:** bug 71. Held for declared bodies (no retry) and scripts: 10 storms. All storms finished |
| B7 | Directory paths do not "stretch with cluster size", so that a move costs "far more than the work it enables" | Brief, load failure 2 | `hops_per_move` and `messages_per_commit` of `harbor bench`, as N grows | Held up to 60 nodes: 1.1, 1.6 and 1.7 hops a move on 9, 24 and 60. Not checked at 600 |
| B8 | "A node that crashes or pauses while holding 20,000 objects, or while sitting in the middle of their queues" does not freeze those behind it | Brief, load failure 3 | Let a node hold 20,000 objects, or wait in hot queues. Kill or pause it, and leave it so. Every transaction on the others commits | Held: 3 of 3, with 24,000 to 39,857 objects. All were taken within 1.3 s |
| B9 | "Killing, pausing, cutting off or restarting a node may cost time, but never a right answer." | Customer's rule | B1 to B4 on histories with each such fault, alone and overlapping. No reply of any kind is false | **BROKEN:** bug 2. Otherwise held in 69 histories |
| B10 | "A node that comes back with an old or empty disk catches up before it votes or answers." | Customer's rule | Restart nodes on old or empty disks while those that know more are unreachable. They answer nothing, and help no one else to. Once they are `up`, another f disks may go | **BROKEN:** bug 2, bug 90. With a current cluster file, no answer was wrong |

## Durability

| Id | Promise | Source | How to check it from outside | At 86b2857 |
|---|---|---|---|---|
| D1 | Acknowledged writes "survive any f members crashing, with their disks emptied, damaged or put back to an older state, role holders included" | promises.md 1; README | Wipe, rewind or corrupt f disks, role holders first, alone and as everything is killed | Held: over 250 blows that wipe, rewind or corrupt disks |
| D2 | They "survive every member losing power at once" | promises.md 1 | Kill all, and drop whatever was not synced | **BROKEN:** bug 11. Otherwise held in 12 power cuts. Those drop the page cache, and model no disk cache |
| D3 | A member that lost data, or is new, counts against f only "until it has caught up", and "`harbor status` says how many more may fail" | promises.md 1; runbook.md | The moment that `status` allows it, destroy that many more disks | Held: 34 episodes of one minority after another |
| D4 | A node may be started while its last process is frozen or cut off. If the old one returns, "nothing that it does counts, and it stops", with exit code 3. "Nothing is lost or applied twice" | promises.md 1; runbook.md | Freeze, start a stand-in, thaw. Count increments; then lose a disk | Held: 12 episodes, and 2 scripts |
| D5 | After more than f restarts the cluster starts once all members are there, or all but one if N is even. "Service resumes by itself" | promises.md 1; runbook.md | Kill all; start all, or all but one | Held: over 60 blackouts |
| D6 | `write-off` starts a cluster without a minority and "keeps the promises". It refuses too many. Those written off may later start "on any disk" | runbook.md; interface.md | Blackout, write off, read everything, bring them back; try f + 1 | Held: in those blackouts, and 3 single checks |
| D7 | "With more than f disks emptied, Harbor refuses to serve, and says why" | promises.md 1 | Empty f + 1 to N - 1 disks. No acknowledgement; with the disks back, nothing is missing | Held: 12 of 12 |
| D8 | "Damage is caught by checksums: at a start, and otherwise by a daily scrub", and is mended with no help | promises.md 1; runbook.md | Corrupt files under stopped and under running nodes; after the scrub, lose f other disks | **BROKEN:** bug 12. Held from 3 nodes on: 26 episodes, 3 of them with a scrub |
| D9 | "A node stops at its first failed write or sync." With room again it starts, and nothing is lost | runbook.md | Fill the disks of a minority, and of all | Held: 13 episodes with full disks |
| D10 | "Always safe: killing a node, and starting one, on its own disk, an old copy of it, or an empty one" | runbook.md | As D1 and D4, during recoveries and changes of membership too | **BROKEN:** bug 2, bug 11. Otherwise held in 69 histories |
| D11 | `add`, `remove` and `replace` "work under load" with a majority. An interrupted `add` is run again. A minority is then counted among the new members | runbook.md; promises.md 1 | Change members under load and faults; then destroy the new f. A removed node acknowledges nothing | Held: over 80 changes, 24 of them under a second fault |
| D12 | With a bare majority "the cluster still serves". Cut-off nodes "rejoin by themselves". A shard that lost its home and standby is rebuilt with no help | runbook.md | Destroy f nodes, a home and its standby among them. All keys are served | Held: 28 runs. A rebuild was not aimed at |
| D13 | `force-start` without `--accept-data-loss` "only says what it would risk" | runbook.md | Run it; the cluster must still refuse | Held: 1 check |
| D14 | "Nodes and data directories of any other cluster are refused." A directory that is in use is refused | deploy/cluster.toml; rustdoc `Error::DataDir` | Start on a foreign directory, on another node's, and twice on one | Held: 14 checks |
| D15 | `halt`: "all that was acknowledged is safe". `shutdown` and `close` finish open transactions, and return "even if the rest of the cluster is gone" | rustdoc `Harbor`; python.md | Halt or shut down under load, reopen, and read | Held: 10 halts and 1 close. Not checked with the rest of the cluster gone |

## Right answers

| Id | Promise | Source | How to check it from outside | At 86b2857 |
|---|---|---|---|---|
| D16 | A command, a block or a script is one transaction, "strictly serializable, and durable before you see its reply. That goes for reads and for errors too" | redis.md; promises.md 2 | As B2, with scripts that raise what they read | Held: 69 histories |
| D17 | "A body never sees an inconsistent state, even in a run that is thrown away" | promises.md 2; rustdoc | Bodies check an invariant, and report a breach by a side channel | Held: over 1,433 runs that summed a map under faults |
| D18 | A transaction that only reads "sees every write that was acknowledged before it was sent, waits for no writer, and delays none" | redis.md, Reads; rustdoc `reads` | As B2; read beside a writer that holds its turn | Held: 69 histories, and 1 check beside a writer. "Delays none" not checked |
| D19 | After `tx.confirm()`, all that the run has read is durable, and was current after the call began. `commit_retaining` commits "at most once" | rustdoc `Tx` | Show confirmed reads to the outside, under faults | Held: 21,256 confirmed reads under 59 faults. `commit_retaining` only through `WATCH` |
| D20 | An `Err`, a panic, an exception, a script's error or a limit "aborts that transaction alone, with no writes". `pcall` cannot catch a limit. A script that *returns* an error keeps its writes | rustdoc; redis.md, Scripts; python.md | Their ids are never read; their neighbours in a pipeline stand | **BROKEN:** bug 53. Otherwise held, in most histories |
| D21 | `TRYAGAIN`, and any library error but `Unknown` and `UnreadableResult`, mean "certainly not applied" | promises.md 4; rustdoc `Error`; python.md | Their ids are never read | Held: over 4,600 refusals |
| D22 | `UNKNOWN`, or a broken connection, means "applied at most once", and wholly or not at all | promises.md 4 | No id twice; no half of a transaction | Held: over 20,000 requests in doubt |
| D23 | A cut-off node "serves no stale read either", scans included | promises.md 4; rustdoc `scan` | New readers on cut-off nodes, also while nobody writes | Held: as B4, and 13 episodes with no writer. The library's `scan` not checked on a cut-off node |
| D24 | "Clocks and timeouts affect speed, never an answer", but for expiry and tokens. "No duration can make an answer wrong" | promises.md, Clocks; deploy/cluster.toml | Histories with skewed clocks, and with very short timeouts | Held, with its exceptions: 10 episodes of skew, 2 runs with short timeouts. For tokens see D30 |
| D25 | A dry run of a script "leaves no trace in any reply or key" | promises.md 2; redis.md | Scripts with undeclared keys give what Redis gives | Held: about 13,000 commands in scripts, against Redis |
| D26 | Pipelined commands "run in order", and each "succeeds or fails by itself". After `TRYAGAIN` or `UNKNOWN`, later ones still run | redis.md, Pipelines | Each command is a transaction of the history, in order | Held: 26 histories |
| D27 | Every listed command "answers as Redis 7.0 does", but for the listed differences; any other gets `ERR unknown command` | redis.md | The same commands against Redis | Held: 40,001 random commands of 83 kinds, in RESP2 |
| D28 | "`EXEC` fails if a watched key was written, deleted or expired since `WATCH`, through any node": also by the same value, by a key that comes and goes, or by the library | redis.md, WATCH | Make each such change between `WATCH` and `EXEC`, on first and later attempts | **BROKEN:** bug 18. Held for other users: 3,474 `EXEC`s that had to fail |
| D29 | "On the same connection no block runs unguarded": after a refused `WATCH` the `EXEC` is refused, and after a refused `EXEC` its keys stay watched | redis.md, WATCH | Refuse them by a cut; change the key; send the block again | Held: 5 cases |
| D30 | With a token, a transaction "takes effect at most once, however often it is sent and to whichever nodes". For 10 minutes ("at least") any node gives the first reply and "runs nothing, whatever comes with it and whatever was watched" | redis.md; rustdoc `Idempotent`; deploy/cluster.toml | Resend to other nodes, twice at once, after faults, and just before the retention ends | **BROKEN:** bug 15. Held with true clocks: 100,496 tokens, and 3,150 replays over 592 s |
| D31 | "A single command that is refused, and an `EXEC` that fails, do not use their token up." A body that fails stores nothing. A pop's timeout does use it up | redis.md; rustdoc `Idempotent` | Fail, and send again | Held: 4 checks |
| D32 | "Once anyone has seen a key gone, no node shows it again, whatever the clocks say; a fast clock only makes it go early." Expired keys that nobody looks at are reclaimed | redis.md, Expiry | With true clocks, never early or late; with skewed ones, never back | **BROKEN:** bug 22. Held through Redis: 90,760 operations, and 100 looks with a fast clock |
| D33 | `SCAN`, `KEYS`, `DBSIZE`, `FLUSHALL` and each page of `scan` see "every write that was acknowledged, by any node, before it was sent" | redis.md; rustdoc `scan` | Write on one node; list on another | Held: 126 `KEYS` after a write elsewhere. The library's `scan` not checked |
| D34 | "`SCAN` returns every key that exists from its first call to its last. Its cursor works on any node." `HSCAN`, `SSCAN` and `ZSCAN` do so for members, as in Redis | redis.md; rustdoc `scan` | Walk from node to node while other keys or members come and go, and nodes fail | **BROKEN:** bug 22. Held through Redis: 2,375 `SCAN` walks, and 558 of `HSCAN`, `SSCAN` and `ZSCAN` |
| D35 | "`KEYS` and `DBSIZE` see one consistent state", and start over if the view changes. So does a `Snapshot`, or it says `SnapshotLost` | redis.md; rustdoc `Snapshot` | Rename a token atomically; each listing has exactly one | Held: 2,042 `KEYS`, and 2,659 snapshots. `SnapshotLost` never came |
| D36 | "`FLUSHALL` deletes every key that exists throughout it". If it is interrupted it says `UNKNOWN` | redis.md | Flush under faults; after `OK`, no old key on any node | Held: 10 flushes under faults. None was interrupted |
| D37 | A collection "may be of any size", and is one value. A range "has no phantoms". Its parts are hidden | redis.md; rustdoc `collections` | Histories on large lists, hashes, sets, sorted sets, queues and maps; listings | **BROKEN:** bug 21. Otherwise held: 91,560 calls |
| D38 | "`DEL`, `LTRIM`, `RENAME`, expiry and overwriting work at any size, and at once. The memory comes back about 5 s later, whichever nodes fail" | redis.md; rustdoc `collections` | Drop large collections under faults; the size of a backup returns to what it was | **BROKEN:** bug 21. Otherwise held: 4 checks |
| D39 | "A script that is loaded on one node is known on all, and survives restarts" | redis.md, Scripts | `EVALSHA` elsewhere, and after a blackout | Held: 126 loads under faults, and after 2 blackouts |
| D40 | Redis, Rust and Python share keys as the tables say. To the library an expired key is missing; its writes end an expiry, and count for `WATCH` | redis.md; python.md | Write by one, read by another | Held: 3 checks, and 10 histories that share keys |
| D41 | A typed value is read back as written, or the access fails with `Encoding`. One that could not be read back is refused | rustdoc `Object`, `Error`; python.md | Round trips, and reads by other types | **BROKEN:** bug 53. 5 other wrong types gave the error |
| D42 | A call of a procedure keeps "all five promises", and "takes effect exactly once". A hub's run costs at most one retry. One that fails, panics or hangs does the hub no harm | promises.md, Procedures; rustdoc | Calls in the history, while hubs fail | Held: 83,232 calls under faults, some failing or slow; elsewhere hubs ran 4,701. One that hangs for good not checked |
| D43 | A body cannot submit a transaction, and no body or callback can wait for a node: the call fails | promises.md 5; rustdoc; python.md | Try it | Held for bodies: over 21,000 tries. Callbacks not checked |

## Liveness

| Id | Promise | Source | How to check it from outside | At 86b2857 |
|---|---|---|---|---|
| D44 | "Once failures stop, every submitted transaction commits within 8 retries." One that keeps to its declared keys "is not run again however many others want them" | promises.md 5; README; rustdoc `Transaction` | Count each body's runs, from the end of the last fault | **BROKEN:** bug 42, bug 72. The bound of 8 held: 6 at most |
| D45 | "Overload refuses nobody." "The only way to be turned away is to set a deadline." "Overload only makes replies late" | promises.md 5; redis.md | With no fault and any legal load: no `TRYAGAIN`, `UNKNOWN`, `TimeLimit` or closed connection | **BROKEN:** bug 52. Held for small requests: 1,500 clients, and 20,000 at once |
| D46 | "A node that stays with the majority never answers `Unknown`." "The side with the majority carries on." "Slow is not cut off" | promises.md 4; runbook.md | No `UNKNOWN` or `TRYAGAIN` from a node that no fault struck, or that is only slow. The majority commits during a minority's fault | Held in over 50 histories, with "the majority" as promises.md defines it (F6) |
| D47 | A cut-off node "holds each transaction for about 8 seconds, in case the fault ends, and then fails it" | promises.md 4; README | Time its errors: none much before 8 s, and none much after | Held: 8.0 to 8.4 s where it was timed. For a waiter see D58 |
| D48 | A missed deadline is told "about a tenth of a second later at most", never early, and the transaction "has certainly changed nothing" | rustdoc `deadline`; promises.md 5 | Time them; their ids are never read | Held: none of 13,215 early or applied; 2 timed on a cut-off node were 0.07 s late at most. Not timed for procedures |
| D49 | "Once failures stop, a loop with one `WATCH` fails at most 8 times, and at most once if it uses the same keys each time." It "cannot lose for ever". "No client needs changing" | redis.md, WATCH; README | Count each loop's failures, on hot keys | **BROKEN:** bug 70. Held within redis.md's conditions: 4 failures at most in 19 histories |
| D50 | A `WATCH` turn lets others in after 200 ms, and ends after 500 ms. A client that times out in `WATCH` and reconnects keeps its place | redis.md, WATCH | Dawdle or poll in a turn, and time a writer | Held: a writer waited 0.3 s. Keeping one's place not checked |
| D51 | A body that runs for over 5 s, or a script for over 1 s, "gets an error and changes nothing". Its waits for objects or a thread do not count. It "holds up the node for two milliseconds at most" | promises.md 5; redis.md; rustdoc | Endless bodies and scripts, beside others | Held: 3 checks. One script of 9,990 undeclared keys met its limit, once in two runs |
| D52 | A role holder that is much slower than its peers "hands its roles over within a few seconds". A slow minority loses the lead | promises.md 4; README | Slow it, and watch `status` | Held: 3 of 3, within 1.2 s |
| D53 | A partial partition "pauses commits once, for about 3 s". Roles spread again after it is mended | runbook.md | Cut links between role holders, one way or both | Held: pauses of 3.7 s at most on single links, and roles spread again |
| D54 | On SIGTERM a node finishes its open transactions and hands over its roles, "so no other node refuses anything" | runbook.md | Rolling restarts under load | Held: 12 rolling restarts, and 2 upgrades |
| D55 | "No wake-up is lost": if an object that a waiter read stays different, the body runs again, "whatever fails meanwhile". A blocking pop is woken through any node | promises.md, Waiting; redis.md | No pop or waiter sleeps beside an item | **BROKEN:** bug 65. Otherwise held: 136,718 pops, and 5,235 items through Python |
| D56 | Each item goes to one taker, in order. "A client that hangs up takes nothing" once that is noticed, and its later commands do not run. With `ONCE` or `BLMOVE` no item is lost | redis.md, Waiting for an item | Account for every item | **BROKEN:** bug 14. Otherwise held in those pops |
| D57 | `TimedOut`, and a pop's nil, are reads. After `TimedOut` or `Cancelled` the transaction "is certainly not applied". A `retry`, and the first arm of an `or_else`, leave no writes | promises.md, Waiting; redis.md; rustdoc | No nil early, nor beside an item that was there throughout | Held: those pops, and 9,980 cancels |
| D58 | "A fault does not end a wait, unless the node stops or is cut off: then the pop gets `TRYAGAIN`" | redis.md; promises.md, Waiting | Fail other nodes, and then the waiter's own | **BROKEN:** bug 65. Held on nodes that are isolated, or stop |
| D59 | "An idle waiter costs no message, no thread and no place." "One item runs one body", on the stated conditions | promises.md, Waiting | More waiters than places; count messages and runs | Held: 20 items ran 20 of 10,000 waiters. Messages not counted |
| D60 | "`follow` gives durable values in their order, and never misses the last" | promises.md, Waiting; rustdoc; python.md | Follow a counter under faults | Held: 12,866 values under 28 faults |

## Backups and upgrades

| Id | Promise | Source | How to check it from outside | At 86b2857 |
|---|---|---|---|---|
| D61 | "A backup is one consistent state, with all that was acknowledged before it began", tokens included. It restores into a cluster "of any size" | promises.md, Backups; runbook.md; rustdoc | Restore it, and check it as one read of the history | Held: 20 backups under load, about half under faults, and 1 check of tokens |
| D62 | A backup "starts over by itself" after a view change or its sender's death, ten times. `FILE` "is replaced only by a complete, verified backup" | runbook.md | Fail nodes during backups; kill the command | Held: those, and 4 killed commands |
| D63 | "A damaged one is refused before anything is written." So is one over `memory_limit_mb`, and one into a cluster with keys, without `--overwrite` | promises.md; runbook.md | Truncate or flip a bit; restore; the cluster is still empty | Held: 60 damaged files, and 2 other refusals |
| D64 | A cluster with part of a backup "refuses every client", through interruptions and restarts, until the restore ends or is aborted. Running it again finishes it | promises.md; runbook.md | Kill the restore, and nodes; ask every node | Held: 1 run, through two restarts. For an abort see D37 |
| D65 | Nodes are upgraded one by one, under load. Until `cluster upgrade`, "any or all" may go back, on the same disks. A node that meets a format that it does not know "has changed nothing". Backups restore into later releases | runbook.md; CHANGELOG.md | Histories across mixed builds, the way back, and the upgrade | Held: 2 runs from format 26, with over 40 restarts |

## Limits

| Id | Promise | Source | How to check it from outside | At 86b2857 |
|---|---|---|---|---|
| D66 | An object holds 1 MiB (through Redis, less 64 bytes with its key; an item, less 320). A transaction has 10,000 objects, 64 MiB read and 16 MiB written. Within these it works; beyond them it fails as a whole, and changes nothing | promises.md, Limits; redis.md, Limits | At each limit and one past it; many at the limit at once, with faults | **BROKEN:** bug 97. Some 30 other cases held |
| D67 | One command can read "about 14 MB of a hash or a set, and 30 to 60 MB of a list". `COPY` works up to half of that, or 16 MiB. Beyond that it "fails, and changes nothing" | redis.md, Large collections | Just under and over | Held for items of 100 bytes. Fell short for items of 10 and 20 bytes, in 1 run with no script of its own: see bug 97 |
| D68 | The limits on replies, scripts, nesting, patterns, blocks, requests, unread replies, buffers and connections have the effects in the table, and no other | redis.md, Limits | Go past each; the node and other clients go on | Held: 8 checks. The limit on connections not checked. For buffers see D45 |
| D69 | At `memory_limit_mb`, "writes that add data get `-OOM`". Deleting keys cures it | redis.md; runbook.md | Fill, read, delete, write | **BROKEN:** bug 93 |
| D70 | 8,192 transactions are open on a node, and "more wait for a place". 32 bodies run at once, and "more wait" | promises.md, Limits | Submit many more; all commit | Held: 20,000 at once |

## Security

| Id | Promise | Source | How to check it from outside | At 86b2857 |
|---|---|---|---|---|
| D71 | With users, a client must log in. `read-only` may only read, scan, watch and run scripts that read. Only `admin` may `FLUSHALL`, `FLUSHDB` and `SCRIPT FLUSH` | redis.md, Passwords | Every write as each role: bare, in a block, in a script, with `ONCE` | Held: 924 writes by a viewer or a stranger, and 20 other checks |
| D72 | With no users, a node "listens only on loopback unless told `insecure`". So does its port for peers, with no TLS | redis.md; deploy/cluster.toml | Give it another address | Held: 4 checks |
| D73 | With `[tls]`, clients must use TLS unless `clients = false`. "A peer that claims to be node 7 must show" its certificate | redis.md; deploy.md; rustdoc `tls` | Connect in the clear, and with the wrong certificate | Held for clients. A node refuses to start with another's certificate; a forged peer not checked |
| D74 | `/` and `/metrics` need a user's password, and the page is read-only. Only `/health` and `/ready` need nothing. Operating the cluster needs its file | deploy.md | Ask without, and with a user's password only | Held: 17 requests |
| D75 | Scripts have "no way to load code or reach files or the system", and stop by themselves | redis.md, Scripts | Hostile scripts; the node lives | Held: 13 scripts |
| D76 | A stranger gets 10 s, 16 KiB a request and 4 MiB in all, and makes way for those who log in | redis.md, Limits | Idle and noisy strangers on every port, with a low `ulimit -n` | Held: 4 checks |
| D77 | "Only test clusters obey" `cluster fault`. Keys that begin with `\xffharbor:` are reserved. A backup may be read only by its owner | interface.md; redis.md; rustdoc `Draft` | Try each | Held: 10 checks |

## The operator's view, and Python

| Id | Promise | Source | How to check it from outside | At 86b2857 |
|---|---|---|---|---|
| D78 | `harbor status` "answers within two seconds, whatever state the cluster is in", and says what is wrong | runbook.md; interface.md | Time it during every fault | Held: 1.2 s at most, in all faults of 29 runs |
| D79 | `/ready` is 200 only "while it runs transactions and counts toward the majority". `/health` is 200 while the node's loop turns | deploy.md | Ask nodes that are cut off, catching up or restoring | **BROKEN:** bug 74. Held while catching up |
| D80 | `harbor bench` exits non-zero "unless it verified", and "however `bench` or `demo` ends, even by SIGKILL, its nodes end with it" | interface.md | Kill it, and look for its nodes | Held for a killed `bench`: 1 check. A failed verification not checked |
| D81 | In Python "the promises hold unchanged". Catching `Retry` or `Abandoned` commits nothing. "Nothing is ever pickled" | python.md | Histories through Python members | Held: 2 histories, 24,790 commits, 28 faults |
| D82 | After Ctrl-C or a cancel, "no further run of the body starts". At exit, open transactions finish. A forked child gets `UsageError`, and "keeps none of the node's ports or locks" | python.md, Stopping | Try each | Held for `fork`'s error, a cancel and `close`. Ctrl-C, and the child's ports, not checked |

## Promised since
As the documents stand in January 2027. N1 to N4 are [in one check](promise-checks.md#what-the-documents-promise-against-7147bca1), and G1 to G6, of guests, [in another](promise-checks.md#what-is-promised-beyond-the-last-list).
D13, the mixed builds of D65, and L1 went with their features. D36 is now K1, and D62 is A4.

| Id | Promise | Source | How to check it from outside |
|---|---|---|---|
| S1 | "A store counts for all its members." Any other harm counts for one member, and a node without its store never passes for an older state | promises.md 1 | Histories with stores that are lost, put back and damaged, and with power cuts |
| S2 | Where most disks are nearly full, a write that adds data is refused, and is not applied | runbook.md | Histories on small file systems, with stores too |
| S3 | A member that has repaired holds all that it may have acknowledged | promises.md 1 | Once it is ready, destroy f other disks |
| H1 | A planned change of view keeps promises 1 to 4, whatever fails in its midst | promises.md; runbook.md | A second fault just after SIGTERM |
| H2 | `/ready` and "Healthy" invite no step that the cluster is not ready for | runbook.md | A rolling restart that waits only for those |
| H3 | Large data spreads over the nodes, under load and faults, and the memory limit still holds | rust.md | Histories with `spread_mb = 1` |
| H4 | Nobody starves behind a backlog, and a request that is given up there is not applied | promises.md 5 | Bursts of over 8,000 requests, with deadlines and faults |
| H5 | Small work does not wait behind large work, and no port spends itself on callers who have left | limits.md; deploy.md | Large readers beside a small writer; a storm of TLS callers |
| K1 | "`FLUSHDB` and `FLUSHALL` are atomic." What is written meanwhile stays | promises.md 2 | A writer whose steps determine the state |
| K2 | Redis's databases are apart, and a script's `KEYS` lists one state | redis.md | The same, in two databases |
| E1 | The feed has each commit once, when it is durable, in one serial order. A snapshot has exactly the commits up to its position. "No gap is silent" | feed.md | Keep a copy from it, and compare |
| E2 | "A message is sent if and only if its transaction commits." A subscriber gets each once and in order, or is told | promises.md, Waiting | Subscribers in a history |
| A1 | An archive "restores only states that the cluster has had, and refuses a moment that it lacks" | promises.md, Backups | Restore moments, in flushes and restores too, and compare with the writer's record |
| A2 | "A restore of one prefix changes no other key", and other keys are served meanwhile | promises.md, Backups | A writer beside it |
| A3 | A restore with `--exact` "leaves just the backup's state" | promises.md, Backups | Restore over other data |
| A4 | A backup goes on through changes of view and flushes | runbook.md | Begin one in a flush, and fail nodes |
| T1 | A table's indexes agree with its rows, in every language, and a query has no phantoms | rust.md | Compare them under faults, and after a load |
| T2 | A transaction that only reads may be of any size, and sees one state | rust.md | Read a table whole beside writers |
| T3 | An export can be imported again. An import names bad lines, guesses no number, and replaces nothing unasked | import-export.md | Round trips, and awkward files |
| X1 | A stream's "ids rise in the order of the commits", so a reader misses nothing | streams.md | Count in the adding transaction, and follow |
| X2 | A group delivers an entry as new once, and one worker finishes it | streams.md | Workers that die, in Redis and Python |
| U1 | Disks and backups of formats 26 to 30 open whole | upgrading.md | Open what released programs wrote |
| U2 | A program that follows the last release's documents runs, but for the steps of upgrading | upgrading.md | Run that release's examples and Python tests |

## Where the fine print promises less

This part quotes the documents as they were at `86b2857`.
None of these is excused by being written down. *Late* marks what was added or widened after `07b6fc3`, with the commit, and what had failed before it.

### Less than the brief
| | The fine print | Falls short of | Late |
|---|---|---|---|
| F1 | "A read-only user's `WATCH` misses a key that comes and goes" (promises.md 2, redis.md). `EXEC` then runs where Redis, and D28, refuse it | B2, B9, D28 | `360d29b`: found by a reading, "left as it is, and documented" |
| F2 | Four kinds of `WATCH` loop "have no bound": a client that takes over 200 or 500 ms, several `WATCH`es, a write before `MULTI`, and a read-only user's. The README says "cannot lose for ever", with no condition | B5, D49 | The turn's clock has counted the disks' time too since `27ad15f` |
| F3 | "32 bodies that never [return] stop all others on their node" (promises.md 5) | B5 | `564c1f8`. It was 512 |
| F4 | "Some workloads do not recover from a disturbance": 23 of 300, and undeclared bodies "drain a backlog slowly, or not at all" (README). journal/stability.md counts transactions that were "given up" at a deadline of 10 s | B5, B6 | `caa5c6b`, after those runs failed |
| F5 | A member whose link to its hub is 30 ms slow waits "for the others'" transactions (promises.md 5); "most of what they ask for waits until their links recover" (README). If the link stays slow there is no bound. Yet "slow is not cut off" | B5, D45, D46 | `8f83a67`: the limit fell from 104 ms to 30, and "while wait queues are long" went, after the crawl failed. The audit stopped timing slowed nodes (`779c5be`) |
| F6 | "A node that cannot reach its hub or the leader" is cut off, "however many others it reaches" (README, promises.md 4). The brief lets only nodes cut off *from the majority* refuse | B4, B5 | |
| F7 | A waiter on a node that "hears the leader and not its hub may not notice", and sleeps until the link is mended (promises.md, Waiting). redis.md says that such a pop gets `TRYAGAIN` | D55, D58, D47 | `936c774` |
| F8 | If more than f have restarted, the cluster waits for **all** members (promises.md 1). So after a power cut, one dead machine stops an odd cluster until an operator acts, though failures have stopped and a majority is up | B1, B5 | Eased by `7b15083` |
| F9 | "If *all* [disks] are empty, it takes itself for a new cluster"; more than f old disks "look like the truth"; a node with an old disk and an old file, or an empty disk and a file that names it alone, serves alone (promises.md 1, runbook.md). The customer's rule has no such exception | B10 | Added after the first audit (its finding 13) |
| F10 | In a cluster of one or two, "damage to the last records looks like a torn write": acknowledged writes go, with no error | B9, D8 | |
| F11 | "At most one writable version" holds only "in the newest view" (promises.md 3). The README drops the sentence | B3 | |
| F12 | A body "may see writes that are not yet durable" (promises.md 2) | B1 | |
| F13 | `SCAN`, `KEYS`, `FLUSHALL` and `scan` "are not single transactions". `KEYS` may list a key that had expired. A library scan leaves out a key whose renewal "may still commit", and another node "may still show it" | B2, D32 | `051e10b`, `ef44308`, `360d29b` |
| F14 | "An item is lost if the connection breaks between its pop and the reply" (redis.md). A client that fills its socket and hangs up "takes one item with it" (only in journal/review-of-fixes.md) | B3, D56 | Third reading, "left as it is" |
| F15 | An aborted restore leaves "no state that ever existed" (runbook.md), and "parts that nothing collects" (only in journal/review-of-fixes.md) | B2, D38 | `a09efe0`; third reading |
| F16 | What does not count as a retry: a run after a wake-up, needless ones too; dry runs; and a command that found no memory, which runs again "in a new transaction with its own bound on retries" (journal/review-of-fixes.md). The bound says nothing of time: "no promise bounds that wait" (journal/audit.md, 2 and 28) | B5, D44 | `936c774`, `360d29b` |
| F17 | A procedure that overflows its stack "ends that hub too, and so the view". "A type that wraps only itself overflows the stack on another type's value" (only in journal/review-of-fixes.md) | D20, D41 | `5816699`, `360d29b` |
| F18 | A token is remembered "as the nodes' clocks measure it", so one fast clock can let a transaction apply twice. deploy.md says that clocks "need not agree, except for keys to expire on time", and the README that they affect "never an answer" | D24, D30 | |
| F19 | An `EXEC` on a missing key "may fail without cause over 5 minutes after its `WATCH`" | D27 | |
| F20 | With 100 nodes on a machine, durability also rests on "ext4 flushing the whole device", and on nobody defragmenting the files (deploy/cluster.toml) | B1, D2 | `cbd0ba4` |

### The 8 seconds
| | The fine print | Late |
|---|---|---|
| F21 | "About 8 seconds" is a lease that a new view renews (16 times in a row), and so do a recovery's progress and large values (with no limit). It may also end *sooner* than 8 s after the cut. The earlier text's hard bound, "23 s, and no further", is gone. journal/changed-tests.md itself says that the new text "promises less" | `4b9eb1a`, `dfc69c0`; audit findings 4, 9, 29 |
| F22 | The README's "What it is bad at" reports failed audits as limits: healthy nodes held up for "now and then 15" s by slow members, 13 s between distant sites, and 40 s for undeclared bodies. journal/audit.md says that 12 s "is more than any promise says", and also that "the promises allow" each longer wait | Findings 1 to 5 |

### Documents that contradict each other
| | One says | Another says |
|---|---|---|
| C1 | README: "No wrong answer is known" | promises.md 2 names one (F1) |
| C2 | promises.md 5: "The only way to be turned away is to set a deadline". redis.md: "Overload only makes replies late" | redis.md, Limits: under load, "the connection that wants more is closed", and new ones are refused. Also `-OOM`, and `TRYAGAIN` in a restore |
| C3 | promises.md 4: "A node that stays with the majority never answers `Unknown`" | The same section: `FLUSHALL` "says `UNKNOWN` whenever it is interrupted" |
| C4 | promises.md 2: `KEYS` is not a single transaction | redis.md: it sees "one consistent state" |
| C5 | redis.md, Expiry: once a key was seen gone, "no node shows it again, whatever the clocks say" | redis.md, Sharing: after a library scan "a node with a slower clock may still show it" |
| C6 | promises.md 2: a body never sees an inconsistent state, "even in a run that is thrown away" | The next sentences: a script is run "on a made-up state" |
| C7 | rustdoc and Python: a body that keeps to its declared keys "is not run again however many others want them" | promises.md 5: "normally" not. journal/discovery.md: up to 4 times |
| C8 | rustdoc: a missed deadline is told "about a tenth of a second later at most" | promises.md, Procedures: only once the hub or the log confirms it. journal/audit-runs.md saw 0.32 s |
| C9 | runbook.md: a partial partition "pauses commits once, for about 3 s" | README: "3 s or more" |
| C10 | runbook.md: starting a node on an empty or old disk is "always safe" | runbook.md, further down, and promises.md 1: not with an old cluster file (F9) |
| C11 | Python's `Cancelled`: after it "the transaction certainly changed nothing" | python.md: after Ctrl-C or a cancelled task it "may still commit" |
| C12 | interface.md: `UNKNOWN` means that "the node lost the majority". runbook.md: "`catching-up`: it runs, but does not count yet" | F6 and C3. No document says whether a node that is `catching-up` answers clients, which B10 forbids |
| C13 | README: a collection may be "of any size", and `DEL` works at any | redis.md: `HGETALL`, `LREM` and `COPY` fail on a large one |

### Fault tests that became less strict
From journal/changed-tests.md and journal/review-of-fixes.md: the excuse for `UNKNOWN` in a partial partition is "a little wider" than before; nothing replaces the bound of 3 s on holding back; `isolation.rs` had "its limits raised after its first draft failed";
the report's backlog is "laxer on purpose"; a slowed node's wait has no limit; the last walk of a random run is no longer dropped, after seed 77001621 failed; and `large_values.rs` once ended in doubt, which "is unexplained".
