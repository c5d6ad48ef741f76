# Bugs

Random faults found no wrong answer in 86b2857. Reading its code with intent to break it, and checking each promise from outside, found bugs 1 to 100.
Each has a file: who found it, how it showed, its cause, the fix, its test, and what the fix cost. The numbers are fixed, and a new bug takes the next.

An open bug has a test that is expected to fail (`crates/known-bugs`), and a line in [the known issues](../../README.md#known-issues). `HARBOR_NO_EXCUSES=1` makes those tests fail plainly.
A *limit* is a bug with a proof that no design can mend it. It keeps its test, and [the limits](../../docs/limits.md) state it.

## Lost data and wrong answers
| | What went wrong | |
|--:|---|---|
| [1](01-false-damage.md) | After one slow read, a sound node throws away an intact fragment | fixed |
| [2](02-emptied-founder.md) | A founder with an empty disk and its old cluster file founds a second cluster | fixed |
| [3](03-interrupted-add.md) | After an interrupted `add`, one lost disk founds a second cluster | fixed |
| [4](04-reused-ids.md) | With ids that `add` gave out again, one old disk serves alone, and later outranks the rest | fixed |
| [5](05-status-counts-an-empty-node.md) | `status` counts an emptied node as up, and allows a loss that is fatal | fixed |
| [6](06-overlapping-backups.md) | Two backups to one file destroy the one that was saved | fixed |
| [7](07-restore-joins-another.md) | `restore` says "Restored", and keys are missing | fixed |
| [8](08-member-serves-half-a-restore.md) | A member that the operator's file lacks serves a half-restored state | fixed |
| [9](09-seeded-generator.md) | A body that seeds `fastrand` makes one collection overwrite another | fixed |
| [10](10-log-leaves-its-directory.md) | The log follows a moved symlink out of the locked directory | fixed |
| [11](11-copied-directory-not-synced.md) | A power cut after moving disks stops every node | fixed |
| [12](12-lone-node-drops-last-write.md) | A lone node silently drops its last write if that is damaged | fixed |
| [13](13-python-set-changes-values.md) | Python's typed `set` drops fields and changes values | fixed |
| [14](14-closed-connection-takes-item.md) | A connection that closed long ago takes an item | fixed |
| [15](15-token-on-a-wrong-clock.md) | A token is applied twice if one clock is wrong | fixed |
| [16](16-tokens-never-expire.md) | The library's tokens never expire after a restart | fixed |
| [17](17-refused-watch.md) | `EXEC` runs unguarded after some refused `WATCH`es | fixed |
| [18](18-read-only-watch.md) | A read-only user's `WATCH` confirms a state that never existed | fixed |
| [19](19-interrupted-wait.md) | After Ctrl-C, Python's `cancel` and `wait` hide a commit | fixed |
| [20](20-python-pop-loses-item.md) | A Python pop that raises `EncodingError` still removes the item | fixed |
| [21](21-aborted-restore-breaks-collections.md) | An aborted restore leaves broken collections, and memory that nothing frees | fixed |
| [22](22-library-scan-misses-a-key.md) | The library's `scan` leaves out a key that exists throughout | fixed |
| [23](23-python-map-order.md) | A Python `Map` sorts all ints before all floats | fixed |
| [24](24-python-follow-timeout.md) | Python's `Follow.next(timeout=)` says "no change" of a key that has changed | fixed |
| [25](25-typed-values.md) | Some Rust values read back changed, and a committed token is called unapplied | fixed |
| [26](26-answers-differ-from-redis.md) | `ZREMRANGEBYLEX` deletes members outside its range, and other answers differ from Redis's | fixed |
| [27](27-script-charged-for-waiting.md) | A script fails because it waited for a large collection | fixed |
| [28](28-time-limits-count-load.md) | Short scripts and bodies fail their time limits under load | fixed |
| [29](29-hints-over-the-limit.md) | Remembered hints make small commands "too large" | fixed |
| [30](30-refusals-from-old-values.md) | A cut-off node answers `TooLarge` and `OutOfMemory` from old values | fixed |
| [31](31-eval-does-not-renew.md) | `EVALSHA` says `NOSCRIPT` a minute after `EVAL` | fixed |
| [32](32-close-drops-transactions.md) | `close` and exit drop open transactions after 13 s, and say nothing | fixed |

## Security, crashes, and nodes that legal requests stop
| | What went wrong | |
|--:|---|---|
| [33](33-stranger-certificate-chain.md) | A stranger's certificate chain stops a whole cluster that has TLS | fixed |
| [34](34-wide-transactions-end-views.md) | Many wide transactions end view after view, and clients are refused | fixed |
| [35](35-large-transactions-freeze-hub.md) | Eight large transactions on the same keys freeze one hub after another | fixed |
| [36](36-slow-bodies-make-a-node-deaf.md) | A stream of slow bodies makes a node deaf | fixed |
| [37](37-idle-clients-keep-room.md) | Idle blocking pops, or idle watchers, keep all room for replies | fixed |
| [38](38-block-freezes-the-port.md) | One legal `MULTI` block freezes a node's Redis port | fixed |
| [39](39-bad-call-kills-hub-after-hub.md) | One call that overflows its stack kills hub after hub | fixed |
| [40](40-python-exception-corrupts-memory.md) | After an exception in a body, a Python program may crash, or commit a value that it never made | fixed |
| [41](41-no-thread-keeps-a-hot-key.md) | A member with no free thread keeps a hot key from all other nodes | fixed |
| [42](42-stuck-bodies-stop-a-node.md) | 32 bodies that were given up stop their node for good | fixed |
| [43](43-script-result-takes-threads.md) | A read-only user's scripts take all 32 threads, by their results | fixed |
| [44](44-table-growth-outruns-time-limit.md) | A script's table outruns the time limit by minutes | fixed |
| [45](45-runs-keep-their-values.md) | Suspended bodies keep all that they read, without bound | fixed |
| [46](46-handoffs-pass-the-window.md) | Handoffs pass by the window: 8 MB of data takes 2.8 GB | fixed |
| [47](47-scoped-thread-local-dangles.md) | Safe Rust reaches freed memory through a scoped thread-local | fixed |
| [48](48-replies-are-not-charged.md) | Replies that need no transaction, and half-read ones, are not charged | fixed |
| [49](49-refused-read-is-gathered.md) | A read that is too large is gathered at the hub before it is refused | fixed |
| [50](50-forked-child.md) | A forked Python child hangs, or keeps the data directory locked | fixed |
| [51](51-stranger-hellos.md) | A stranger's TLS hellos make commits 60 to 200 times slower | fixed |
| [52](52-overload-resets-connections.md) | Overload resets connections | fixed |
| [53](53-recursive-type.md) | Reading through a recursive type ends the process | fixed |
| [54](54-pipelined-login.md) | Strangers lock out a client that pipelines its login | fixed |
| [55](55-readers-crowd-out-health.md) | A read-only user makes a healthy node fail `/health` | fixed |
| [56](56-disk-fuzzer-never-rests.md) | The disk fuzzer fails on seed 773000475 | fixed |

## Transactions that are forgotten or starved
| | What went wrong | |
|--:|---|---|
| [57](57-hub-loses-a-request.md) | A hub loses a request, and a pop with a timeout is never answered | fixed |
| [58](58-parked-request-starves.md) | One `INCR` starves behind backlogs on other keys | fixed |
| [59](59-storm-starves-at-a-full-hub.md) | Most of a storm on one berth starves at a full hub | fixed |
| [60](60-confirming-body-is-retried-without-end.md) | A body that confirms on a busy node is retried without end | fixed |
| [61](61-slow-members-starve-healthy-ones.md) | Slow members starve healthy ones | fixed |
| [62](62-writer-starves-at-its-hub.md) | A declared writer starves at its hub, behind bodies that skip the queue | fixed |
| [63](63-writer-starves-at-its-member.md) | A declared writer starves at its member, behind bodies that cannot step back | fixed |
| [64](64-larger-turn-starves.md) | A turn of over 4 KiB starves behind light ones | fixed |
| [65](65-pop-sleeps-beside-an-item.md) | A pop sleeps beside an item, on a node that has lost its hub | fixed |
| [66](66-old-waiters-starve-newer-transactions.md) | Old waiters starve newer transactions | fixed |
| [67](67-restarted-waiter-never-wakes.md) | A restarted node's waiter is never woken | fixed |
| [68](68-cut-off-waiter-is-never-told.md) | A waiter that wakes now and then never learns that its node is cut off | fixed |
| [69](69-watch-loop-on-large-collection.md) | A `WATCH` loop on a large collection starves | fixed |
| [70](70-watch-loops-lose-for-ever.md) | Three ordinary `WATCH` loops lose for ever | fixed |
| [71](71-storm-has-more-aborts-than-commits.md) | A storm of undeclared bodies has more aborts than commits | fixed |
| [72](72-declared-body-runs-again.md) | A declared body is run again, where the rustdoc said that it is not | open |
| [73](73-long-waits-after-a-disturbance.md) | Some workloads wait for over 12 s, or never drain their backlog | open |

## A sound majority that does not serve, status that lies, and space that never comes back
| | What went wrong | |
|--:|---|---|
| [74](74-status-with-no-majority.md) | With no majority, `status` and `/ready` say that all is well, and `write-off` does nothing | fixed |
| [75](75-loading-node-gets-a-role.md) | A node that is still reading its log is given a role, and every commit waits for it | fixed |
| [76](76-hung-disk-keeps-its-role.md) | A hung disk counts as healthy and keeps its role, and the majority answers `UNKNOWN` | fixed |
| [77](77-slow-read-never-recovers.md) | Recovery never ends if one epoch takes over 3.5 s to read | fixed |
| [78](78-busy-links-hang-recovery.md) | Recovery never ends if reports keep the links busy | fixed |
| [79](79-no-leader-for-minutes.md) | 130 of 600 crash, and no leader is chosen for 173 s | fixed |
| [80](80-removed-joiner.md) | A removed node becomes a member, and stopping it stops the cluster | fixed |
| [81](81-hot-value-outgrows-checkpoints.md) | One hot value makes every log 100 times the data | fixed |
| [82](82-slow-name-lookups.md) | Slow lookups of dead hosts' names keep the majority down | fixed |
| [83](83-member-cut-from-its-hub.md) | One dead link to its hub, and a member refuses everything for good | fixed |
| [84](84-dead-link-at-cold-start.md) | One dead link blocks a cold start | fixed |
| [85](85-write-off-of-a-joiner.md) | `write-off` refuses the member that the cluster waits for | fixed |
| [86](86-two-adds-at-once.md) | After two `add`s at once, a cold start waits for a stranger | fixed |
| [87](87-even-cluster-waits.md) | An even cluster waits for its last node, though every file is up to date | fixed |
| [88](88-wrong-cause-and-cure.md) | With one node dead and one restarted, of three, the cluster waits, and names the wrong cause and the wrong cure | limit |
| [89](89-restore-with-a-host-off.md) | A restore with a host switched off fails, and leaves clients shut out | fixed |
| [90](90-emptied-node-votes-early.md) | An emptied node votes and answers before it has caught up | fixed |
| [91](91-scrub-misses-views-files.md) | The scrub skips the `views` files | fixed |
| [92](92-expired-keys-stay-without-redis.md) | Nothing expired is reclaimed while the root has no Redis port | fixed |
| [93](93-full-cluster-refuses-deletions.md) | A full cluster refuses deletions, and scripts that only read | fixed |
| [94](94-slow-home-bloats-other-logs.md) | A home with a slower disk makes the others' logs grow | fixed |
| [95](95-each-start-costs-a-segment.md) | Each start costs 2 MiB that trimming does not count | fixed |
| [96](96-sorted-set-cannot-be-trimmed.md) | A sorted set's window can grow past what can be trimmed | fixed |
| [97](97-limits-lower-than-published.md) | Four limits are lower than published | fixed |

## The tests themselves
| | What went wrong | |
|--:|---|---|
| [98](98-tests-that-fail-now-and-then.md) | Tests that fail now and then, hang, or skip themselves | fixed |
| [99](99-judge-misses-two-planted-bugs.md) | The simulator's judge misses two planted bugs | fixed |
| [100](100-seed-has-no-verdict.md) | A random run of 600 nodes has no verdict | fixed |

## Found since
| | What went wrong | |
|--:|---|---|
| [101](101-old-disks-with-old-files.md) | Old disks with old cluster files, from before the cluster grew, serve alone | fixed |
| [102](102-endless-type-in-serdes-buffer.md) | A type that wraps only itself overflows the stack within a tagged or untagged enum | open |
| [103](103-stopped-node-keeps-its-ports.md) | A stopped node's ports stay taken while its program starts a child | fixed |
| [104](104-long-load-outlasts-the-lease.md) | Transactions fail while a start loads a long log | fixed |
| [105](105-zeros-hide-a-segment.md) | Zeros at the start of a segment hide all of it | fixed |
| [106](106-python-read-drops-a-duplicate.md) | Python's typed `get` can drop a duplicate, beside a `NamedTuple` that grows | fixed |
| [107](107-simulator-cancels-at-the-wrong-twin.md) | The simulator tells the wrong twin that a frozen process's client has gone | fixed |
| [108](108-pop-commits-after-a-failover.md) | A pop whose client has hung up takes an item after a failover | fixed |
| [109](109-finalizer-uses-a-tx.md) | A Python finalizer that uses a `Tx` can wreck the collector's lists | fixed |
| [110](110-thread-ends-without-the-gil.md) | A node's thread that ends may read the freed state of another, before Python 3.12 | fixed |
| [111](111-halt-behind-blocked-callbacks.md) | `halt` never returns while callbacks block every thread | fixed |
| [112](112-search-for-names-holds-the-node.md) | Any user can hold a node up by asking for the name of an object | fixed |
| [113](113-slow-log-shows-tokens.md) | The slow log shows idempotency tokens to any user | fixed |
| [114](114-sweeper-crawls-over-large-values.md) | Among large values the sweeper reads two keys a second | fixed |
| [115](115-hub-drops-the-end-of-a-turn.md) | A hub drops the end of a turn while it holds its confirmation | fixed |
| [116](116-guide-leaves-secrets-in-the-checkout.md) | The guide to deploying leaves a cluster's secrets where `git add` finds them | fixed |
| [117](117-defragmented-file-loses-writes.md) | A power cut just after a log was defragmented loses acknowledged writes | fixed |
| [118](118-waiters-take-every-thread.md) | Old waiters keep every thread from a newer transaction | fixed |
| [119](119-storm-takes-every-place-at-a-hub.md) | A storm of undeclared bodies keeps everybody else out of its hub | fixed |
| [120](120-visits-for-those-who-gave-up.md) | Live transactions wait behind the requests of those that have given up | fixed |
| [121](121-blocked-submit-is-passed.md) | A blocked `submit` is passed for ever | fixed |
| [122](122-standby-applies-dead-epochs.md) | A standby that misses the start of a view applies epochs that were thrown away, and acknowledged writes are lost | fixed |
| [123](123-slow-disk-blocks-cold-start.md) | One slow disk keeps a cold start from ever ending | fixed |
| [124](124-waiters-stall-in-a-stream.md) | Now and then, waiters fall far behind a steady stream | fixed |
| [125](125-member-cut-from-the-leader.md) | One dead link to the leader, and a member refuses everything after the next view change | fixed |
| [126](126-cut-off-hub-renews-a-lease.md) | A node that is cut off together with its hub holds its transactions for another lease | fixed |
| [127](127-late-step-of-a-restore.md) | A paused node carries out an old step of a restore | fixed |
| [128](128-late-command.md) | A paused node forces a start long after it was told to | fixed |
| [129](129-time-of-a-transaction-that-waits.md) | A transaction that waits in mid-run keeps the time of its start | fixed |
| [130](130-watched-placeholder-expires.md) | An `EXEC` on a missing key fails after some minutes, though nobody wrote it | fixed |
| [131](131-watch-loop-that-makes-a-collection-large.md) | A `WATCH` loop that makes a collection large may fail more than once | open |
| [132](132-overlapping-adds-copy-one-disk.md) | Of two `add`s at once in a local cluster, one fails though its nodes have joined | fixed |
| [133](133-large-writes-excuse-a-slow-holder.md) | A slow role holder keeps its role while it writes large values | fixed |
| [134](134-a-key-that-is-a-field-elsewhere.md) | One item of a list can hide what a change of type does to another | fixed |
| [135](135-no-leader-reaches-everybody.md) | If no leader would reach everybody, a member that reaches a majority refuses | fixed |
| [136](136-full-cluster-refuses-lrem.md) | A full cluster refuses `LREM` of a large item | fixed |
| [137](137-copy-after-a-trim.md) | After a long trim, `COPY` of a sorted set runs past the time limit | fixed |
| [138](138-watch-loops-block-each-other.md) | `WATCH` loops that write before `MULTI` block each other | fixed |
| [139](139-watch-loop-keeps-a-borrowed-turn.md) | A `WATCH` loop with the same two keys in each attempt fails twice | fixed |
| [140](140-quit-cuts-replies-short.md) | A client that reads steadily loses replies after `QUIT` | fixed |
| [141](141-failed-script-uses-its-token.md) | A script that raises an error uses its token up | fixed |
| [142](142-lua-differs-from-redis.md) | Scripts answer otherwise than Redis's, in three small ways | fixed |
| [143](143-scrub-misses-the-identity.md) | The scrub skips `identity.toml` | fixed |
| [144](144-node-without-a-pid-file.md) | Ctrl-C in `cluster add` leaves a node that `cluster down` cannot stop | fixed |
| [145](145-order-to-a-node-that-ignores-it.md) | `write-off` and `force-start` give their order to a node that ignores it | fixed |
| [146](146-optimistic-runs-keep-their-values.md) | Under a rival scheduler, runs keep all that they read, without bound | fixed |
| [147](147-emptied-twice-started-node.md) | An emptied node that is started twice does not count as a lost disk | fixed |
| [148](148-new-member-counts-as-lost.md) | A new member counts as a lost disk | fixed |
| [149](149-leaving-nodes-taken-for-gone.md) | During a `remove`, the tools take the leaving nodes for gone | fixed |
| [150](150-forced-start-advises-a-restart.md) | `force-start` says to restart nodes that it has removed | fixed |
| [151](151-second-rollback-keeps-expired-key.md) | A second rollback keeps an expired key | fixed |
| [152](152-storm-takes-a-lap-for-each-body.md) | A storm of undeclared bodies on a busy key takes a lap for each, and holds lone writes up | fixed |
| [153](153-declared-body-meets-an-expired-key.md) | A declared body is run again because a key that it reads has expired | fixed |
| [154](154-keys-that-keep-expiring-cost-retries.md) | A body whose keys keep expiring while it waits has over 8 retries | fixed |
| [155](155-hung-read-stalls-recovery.md) | One disk whose reads hang can stall every recovery | fixed |
| [156](156-slow-disks-end-views.md) | Where every disk takes about 2.4 s for a write, views keep changing and transactions fail | fixed |
| [157](157-reader-of-large-collection-waits.md) | A script that only reads a large collection waits for writers | fixed |
| [158](158-shutdown-gives-up-in-a-queue.md) | `shutdown` gives up on a transaction that is queued behind other nodes' long bodies | fixed |
| [159](159-overfull-collection-cannot-be-renamed.md) | An overfull collection cannot be renamed or copied to a very long key | fixed |
| [160](160-wipe-fails-an-add.md) | In a local cluster, a `wipe` can fail an `add` whose nodes have joined | fixed |
| [161](161-an-added-field-makes-a-value-unreadable.md) | Adding an `Option` field makes a sound value unreadable | fixed |
| [162](162-a-change-under-an-alias.md) | Under an `alias`, keys merge and a set's duplicates go | fixed |
| [163](163-idle-logs-keep-a-burst.md) | Beside a home with a slow disk, the others' logs keep a burst until the next write | fixed |
| [164](164-script-that-names-keys-by-the-time.md) | A script that names its keys by the time may see a write later than its time | fixed |
| [165](165-pop-with-a-token-ends-a-turn.md) | A `WATCH` loop that pops with `ONCE` loses for ever | fixed |
| [166](166-full-cluster-ends-a-turn.md) | In a full cluster, a `WATCH` loop that writes before `MULTI` loses for ever | fixed |
| [167](167-expired-key-costs-a-turn.md) | A `WATCH` loop that reads an expired key fails twice | fixed |
| [168](168-pop-that-waits-ends-a-turn.md) | A `WATCH` loop whose blocking pop waits in each attempt may lose for ever | fixed |
| [169](169-link-loses-large-packets.md) | A link that loses large packets leaves a member's request unanswered | fixed |
| [170](170-route-found-late-in-a-large-cluster.md) | In a large cluster, a member may refuse before it has found a route | fixed |
| [171](171-slow-disk-or-processor-under-large-writes.md) | A role holder with a slow disk or processor keeps its roles while its large writes never pause | open |
| [172](172-a-type-that-takes-both-names.md) | A type that takes both an old name and its new one can change what is under them | fixed |
| [173](173-a-set-of-arrays-is-too-slow-to-read.md) | A large set of arrays is too slow to read | fixed |
| [174](174-sound-renamings-are-refused.md) | Some sound renamings are refused, or slow | fixed |
| [175](175-slow-run-is-called-stuck.md) | The simulator calls a run stuck while it gets on slowly | fixed |
| [176](176-stuck-thread-is-called-a-standstill.md) | The simulator blames the majority for a node that has no thread left | fixed |
| [177](177-member-misses-a-trim.md) | A member that restarts during a trim keeps its long log until the next write | fixed |
| [178](178-stale-view.md) | The tools believe the view of a node that has missed an `add` | fixed |
| [179](179-forced-by-a-cut-off-node.md) | `force-start` gives its order to a node that is cut off | fixed |
| [180](180-write-off-tries-three-nodes.md) | `write-off` tries only the three highest ids | fixed |
| [181](181-restore-over-a-slow-link.md) | A restore over a slow link cannot end | fixed |
| [182](182-lua-still-differs.md) | Scripts still differ from Redis's in two corners, and lack a few functions | fixed |
| [183](183-full-cluster-refuses-a-mixed-hset.md) | A full cluster refuses an `HSET` that shrinks an overfull hash, if an early field grows | fixed |
| [184](184-unseen-move-of-blocks.md) | Where the kernel will not say where a file's blocks are, a defragmented log still loses writes | fixed |
| [185](185-key-expires-in-a-turn.md) | A `WATCH` loop still fails twice if a key that it reads expires in its turn | fixed |
| [186](186-slow-second-attempt-fails.md) | A `WATCH` loop fails twice if its second attempt takes over 200 ms | fixed |
| [187](187-cut-off-after-its-order.md) | A node that is cut off just after its order forces a start alone | fixed |
| [188](188-restore-crowds-a-slow-link.md) | A restore crowds itself off a very slow link | fixed |
| [189](189-abort-denies-itself.md) | `restore --abort` says that there was nothing to abort, if its first answer is lost | fixed |
| [190](190-link-loses-many-packets.md) | A link that loses many packets makes a member refuse | fixed |
| [191](191-relay-speaks-for-another.md) | A node that relays can speak for any other | fixed |
| [192](192-spop-of-many-large-members.md) | `SPOP` of many large members is very slow, or refused | fixed |
| [193](193-interrupted-follow-loses-a-value.md) | After Ctrl-C, Python's `follow` loses the last value | fixed |
| [194](194-walks-queue-to-be-refused.md) | On a node that is cut off, `SCAN` and `KEYS` are refused eight at a time | fixed |
| [195](195-hung-flush-is-not-noticed.md) | A hub whose flush for its members hangs keeps its role, and nothing commits | fixed |
| [196](196-read-sets-back-a-write.md) | A slow read puts off the news that a write hangs | fixed |
| [197](197-unwritable-log-kills-the-loop.md) | A line that cannot be logged kills a node's loop, and the process lives on | fixed |
| [198](198-time-stands-still.md) | If the clock steps back during a script, `TIME` stands still | fixed |
| [199](199-replaced-file-leaves-keys.md) | A restore whose file is replaced leaves keys of the other backup | fixed |
| [200](200-idle-view-keeps-a-burst.md) | A view that has no write never trims the burst of the one before | fixed |
| [201](201-hub-loses-large-packets.md) | A hub whose every link loses large packets keeps its roles for five views | fixed |
| [202](202-forced-view-does-not-wait.md) | A forced start drops the log of a survivor that is a little slow | fixed |
| [203](203-abandoned-forced-start.md) | After a failed roll call, a forced start goes on alone | fixed |
| [204](204-half-caught-up-disks-pass-for-data.md) | `force-start` takes disks that have only begun to catch up for a majority with data | fixed |
| [205](205-evicted-nodes-count-in-a-cold-start.md) | In a cold start, `status` and `write-off` count evicted nodes | fixed |
| [206](206-catching-up-wastes-pages.md) | With very small segments, a member that catches up makes every log outgrow its budget | fixed |
| [207](207-slow-reader-paces-a-rebuild.md) | One disk that reads slowly sets the pace of a rebuild | fixed |
| [208](208-hung-read-while-catching-up.md) | A restarted node whose reads hang holds its clients without bound | fixed |
| [209](209-forced-start-cannot-be-repeated.md) | A forced start that loses its majority cannot be forced again | fixed |
| [210](210-script-that-works-by-the-time-never-ends.md) | A script that works for 20 ms by `TIME` fails, or never ends | fixed |
| [211](211-used-token-is-refused.md) | A used token is told that nothing was applied | fixed |
| [212](212-large-results-share-a-list.md) | Two tokens with large results get `TooLarge` | fixed |
| [213](213-map-keys-that-share-128-kib.md) | Keys of a map that share their first 128 KiB are refused | fixed |
| [214](214-sick-leader-keeps-every-role.md) | A leader whose data links fail keeps every role, and stops the cluster for good | fixed |
| [215](215-sick-hub-ends-no-view.md) | A hub whose data links fail ends no view, or is not blamed for it | fixed |
| [216](216-slow-disks-block-a-cold-start.md) | A cold start never ends if every disk takes over 2.4 s for a write | fixed |
| [217](217-a-flattened-option-hides-an-error.md) | A flattened `Option` that no longer fits reads as `None` | fixed |
| [218](218-detours-on-a-narrow-line.md) | On a line that is only narrow, a member takes detours, and refuses more | fixed |
| [219](219-three-detours-then-refusals.md) | After three detours a member refuses for a minute, even if each has worked | fixed |
| [220](220-several-bad-ways.md) | A member refuses while it tries several ways that lose large packets | fixed |
| [221](221-large-write-on-a-narrow-line.md) | A large write over a narrow line is refused | fixed |
| [222](222-not-serving-while-it-commits.md) | `status` calls a cluster unavailable while it commits | fixed |
| [223](223-crash-loop-holds-up-a-forced-start.md) | A node in a crash loop holds up the forced start that is to remove it | fixed |
| [224](224-old-root-of-a-forced-view.md) | One node of an older release makes a forced start drop a slow survivor's log | fixed |
| [225](225-silent-survivor-is-written-off.md) | A forced start drops the log of a survivor that falls silent for 12 s, and reports success | fixed |
| [226](226-bare-majority-with-a-slow-node.md) | A forced start of a bare majority with one slow node may not end in its minute | fixed |
| [227](227-recovery-beside-a-sick-minority.md) | A recovery never ends beside a minority that loses large packets | fixed |
| [228](228-woken-writer-is-held-twice-as-long.md) | A node that is cut off holds a waiter for up to twice the time | fixed |
| [229](229-file-becomes-stderr.md) | With stderr closed, what a program prints overwrites a node's files | fixed |
| [230](230-long-turns-make-a-node-give-up.md) | With a long `turn_deadline_ms`, a sound node refuses transactions | fixed |
| [231](231-too-many-keys-in-a-turn.md) | In a `WATCH` turn, a command may use more keys than the limit | fixed |
| [232](232-receipt-of-a-neighbour-counts.md) | The receipt of another token counts toward a transaction's limits | fixed |
| [233](233-scan-of-names-with-one-checksum.md) | `HSCAN` is refused if tens of megabytes of fields share one CRC | open |
| [234](234-disks-that-take-four-seconds.md) | A cold start never ends if every disk takes over 4 s for a write | fixed |
| [235](235-old-leader-of-a-forced-start.md) | A node of an older release that leads a forced start may drop a slow survivor's log | fixed |
| [236](236-sick-member-ends-long-recoveries.md) | One member whose data links fail ends every long recovery | fixed |
| [237](237-pauses-beside-a-sick-minority.md) | Sound nodes refuse while the roles leave nodes whose data links fail | fixed |
| [238](238-forged-place-in-a-listing.md) | A forged place in a listing overflows | fixed |
| [239](239-a-variant-reads-as-a-smaller-one.md) | A variant of an untagged enum that no longer fits reads as a smaller one | fixed |
| [240](240-an-upgrade-is-given-invented-data.md) | A typed `get` gives a type's own code data that nobody stored | fixed |
| [241](241-sick-hub-of-an-old-view.md) | A sick hub keeps its roles for one more view if the cluster has been running for a while | fixed |
| [242](242-hung-disk-blocks-a-cold-start.md) | Beside a hung disk, a restart stops the cluster, and `write-off` does nothing | fixed |
| [243](243-fault-that-reaches-nobody.md) | `cluster fault` reports success for a node that it cannot reach | fixed |
| [244](244-watchers-queue-to-be-refused.md) | On a node that is cut off, the `WATCH` loops of read-only users are refused one at a time | fixed |
| [245](245-pooled-watch-loops-are-forgotten.md) | A node forgets the failure of a `WATCH` loop whose client has a pool | fixed |
| [246](246-cold-start-beside-a-sick-node.md) | A cold start never ends beside a node that loses large packets | fixed |
| [247](247-field-that-is-only-read.md) | A field that is read and no longer written can be changed with no error | fixed |
| [248](248-hung-disk-during-a-removal.md) | One disk that hangs during a `remove` stops a sound majority | fixed |
| [249](249-change-of-membership-keeps-failing.md) | A change of membership that cannot be stored stops a sound majority | fixed |
| [250](250-tries-at-a-change-of-membership.md) | Tries at a change of membership fail requests while the new members' data links are dead | fixed |
| [251](251-up-waits-for-a-removed-node.md) | `cluster up` waits for a node that has been removed | fixed |
| [357](357-joiner-with-no-http-port.md) | `add` cannot admit an embedded joiner that has no HTTP port | fixed |
| [252](252-failed-forced-start-drops-later-writes.md) | A forced start that has failed drops the later writes of nodes that turn up | fixed |
| [253](253-write-off-is-not-taken-back.md) | A forced start does without a node that it names, if that was written off before | fixed |
| [254](254-large-record-is-called-a-standstill.md) | The simulator calls it a standstill while a large record crosses a tiny window | fixed |
| [255](255-woken-waiter-outlasts-the-lease.md) | A node that is cut off holds a woken waiter for a second lease | fixed |
| [256](256-rebuild-waits-for-a-dead-member.md) | Beside busy links, a rebuild waits 13 s for a member that has died | fixed |
| [257](257-old-disk-outranks-a-forced-start.md) | One disk from the other side of a forced start outranks the cluster, and costs every write since | fixed |
| [258](258-serving-while-nothing-commits.md) | `status` says "Serving" while nothing commits, if the majority loses large packets | fixed |
| [259](259-restore-forgets-live-tokens.md) | `restore --overwrite` forgets tokens that the backup lacks | fixed |
| [260](260-stop-waits-for-a-restarted-node.md) | `cluster fault stop` waits for a node that another command has started again | fixed |
| [261](261-two-downs-at-once.md) | Of two `cluster down` at once, one may fail | fixed |
| [262](262-tests-of-procedures-lose-their-hub.md) | A test of procedures fails now and then, when its hub moves | fixed |
| [263](263-write-off-goes-to-a-node-that-keeps-out.md) | `write-off` does nothing if node 0 keeps out of a forced start | fixed |
| [264](264-status-blames-a-bare-majority.md) | With `max_k = 1`, `status` blames missing members for throttled writes | fixed |
| [265](265-client-becomes-stderr.md) | A client's socket takes the place of a stream that the program has closed | fixed |
| [266](266-up-counts-a-removed-node.md) | `cluster up` counts a node that has just been removed | fixed |
| [267](267-confirm-shows-an-expired-key.md) | After `confirm`, a key that was found expired comes back | fixed |
| [268](268-run-outlives-the-start-of-a-restore.md) | A run that began before a restore sees half of it, and a `WATCH` turn commits there | fixed |
| [269](269-early-cancel-in-python.md) | In Python, an early cancel or Ctrl-C does not stop the body | fixed |
| [270](270-new-read-only-script-waits.md) | A script that only reads waits for writers when its text is new | fixed |
| [271](271-restore-refuses-a-cluster-with-no-keys.md) | `restore` says that a cluster with no keys holds some | fixed |
| [272](272-files-vanish-under-a-running-node.md) | A node goes on writing to files that were deleted or replaced | fixed |
| [273](273-ended-run-commits-in-mid-restore.md) | A run that had ended before a restore commits in the middle of it | fixed |
| [274](274-run-stands-with-its-old-time.md) | A run that has lost its turn commits with its old time, after later writes | fixed |
| [275](275-expired-key-in-a-backup-deletes-a-live-one.md) | `restore --overwrite` deletes a live key, if one of that name had expired before the backup | fixed |
| [276](276-python-stores-a-set-that-it-cannot-read.md) | Python stores a set of tuples that it cannot read back | fixed |
| [277](277-redis-command-before-the-first-view-has-no-format.md) | A Redis command that comes before its node's first view runs with no format | fixed |
| [278](278-restore-cannot-go-on-with-a-home-down.md) | With a home down, an interrupted restore may be refused for lack of memory | fixed |
| [279](279-restore-ends-a-loaded-script.md) | `restore --overwrite` ends a script that was loaded for good | fixed |
| [295](295-advice-loses-data.md) | With half the nodes stopped, `status` says that empty disks will do | fixed |
| [305](305-stalled-log-reader.md) | A stalled reader of stderr freezes a node | fixed |
| [306](306-names-with-only-ipv6.md) | Host names with only IPv6 addresses are not served | fixed |
| [307](307-clock-at-1970.md) | With TLS, a clock at 1970 shuts a node out | fixed |
| [308](308-python-erases-a-newer-field.md) | A Python type silently drops what it does not know | fixed |
| [309](309-python-map-with-stored-floats.md) | A Python `Map` with no key type cannot read the floats that it once stored | fixed |
| [310](310-python-subclass-reads-back-unequal.md) | In Python, a subclass of `dict`, `list` or `str` can read back unequal | fixed |
| [313](313-abandoned-request-runs-later.md) | A cut-off node runs the requests of Redis clients that have given up | fixed |
| [323](323-python-map-misses-the-other-kind.md) | A Python `Map` does not see the keys of the other kind of number | fixed |
| [324](324-a-wider-number-hides-an-upgrade.md) | A declared upgrade does not run if an integer has become a float | fixed |
| [325](325-python-set-in-a-key.md) | A Python `dict` with sets in its keys is refused by its own type | fixed |
| [326](326-alike-items-are-refused.md) | A set of items that differ in the order of a tuple, and hold a set, is refused by its own type | fixed |
| [327](327-visitor-of-one-integer.md) | A visitor that takes only the integer for which it asks cannot read its stored values | fixed |
| [328](328-nan-takes-too-long.md) | A value with a NaN takes far longer to store than its size warrants | fixed |
| [329](329-python-default-is-not-written.md) | A Python `set` leaves out a field that its `get` had filled in | fixed |
| [330](330-forked-child-logs-nothing.md) | A child that is forked after the first line logs nothing | fixed |
| [331](331-digits-hide-an-upgrade.md) | A declared upgrade does not run between an integer, its digits and a list of bytes | fixed |
| [332](332-debug-hides-a-difference-beside-a-nan.md) | Beside a NaN, a `set` does not see what a hand-written `Debug` hides | open |
| [333](333-salvage-mixes-two-histories.md) | A salvage believes a disk or table of another history | fixed |
| [334](334-salvage-calls-a-broken-state-whole.md) | A salvage says "No gap" of a state that is known to be broken | fixed |
| [390](390-salvage-takes-a-table-of-a-short-branch.md) | A salvage fills a hole with a table of an abandoned branch | fixed |
| [391](391-salvage-after-a-lone-forced-start.md) | A salvage says "Complete" after a lone node's forced start | fixed |
| [450](450-late-write-replaces-a-listed-record.md) | A hub's late write destroys a fragment that a restarted member has acknowledged | fixed |
| [451](451-recalled-loan-stays-open.md) | A loan that is recalled while it is being made stays open | fixed |
| [452](452-lent-segment-holds-a-stray.md) | A segment is lent with a batch in it that a start would list | fixed |
| [453](453-start-lists-the-older-copy.md) | A start lists the older of two copies of a batch, which has been written over | fixed |
| [343](343-overload-of-paused-bodies.md) | An overload of undeclared Rust bodies takes gigabytes, and commits little | fixed |
| [344](344-threadless-run-keeps-the-budget.md) | With every thread kept, large writes and `commit_retaining` wait for each other for ever | fixed |
| [345](345-stopping-server-seems-paused.md) | A healthy Redis server that stops refuses the commands that it holds | fixed |
| [346](346-committing-node-seems-cut-off.md) | A node that commits, but hears no leader, drops the requests of clients that send and close | fixed |
| [347](347-idle-redis-server-wakes.md) | A Redis server with no client wakes ten times a second | fixed |
| [348](348-planted-sync-looks-for-old-words.md) | The test of a skipped sync looks for words that the simulator no longer says | fixed |
| [351](351-counting-spreads.md) | A backlog at the root makes it count ever more turns | fixed |
| [352](352-put-off-messages-are-not-prefetched.md) | A request that the root has put off costs it over twice as much | fixed |
| [353](353-load-is-taken-for-a-slow-link.md) | On a starved machine, sound members are taken for slow | fixed |
| [355](355-remembered-write-off.md) | Old disks remember a write-off, and start a second cluster on it | fixed |
| [356](356-replace-waits-for-a-removed-node.md) | `replace` waits for a member that has been removed | fixed |
| [373](373-python-int-default-of-a-float.md) | A Python `set` refuses a `float` field whose default is an int | fixed |
| [374](374-python-new-key-is-slow.md) | A new key or a miss in a Python `Map` with no key type takes seven times as long | fixed |
| [410](410-growth-limit-overflows.md) | An absurd count in the `views` file overflows the limit on growth | fixed |
| [420](420-visit-granted-before-the-verdict.md) | A link that turns slow costs its neighbours one visit too many | fixed |
| [421](421-needless-reroute.md) | A link that was merely idle is rerouted | fixed |
| [430](430-token-outlasts-a-hostile-guest.md) | A hostile guest keeps the priority token after it is gone | fixed |
| [440](440-a-vanishing-tick-hangs-a-hub.md) | A tick of under a microsecond hangs a hub | fixed |
| [460](460-rebuild-waits-for-a-damaged-member.md) | Beside busy links, a rebuild waits 13 s for a member whose fragments are damaged | fixed |
| [461](461-rewrite-is-called-a-standstill.md) | The simulator calls it a standstill while the tables cross a tiny window | fixed |
| [462](462-endless-tail-hangs-the-root.md) | A report that claims an absurd number of epochs hangs the root | fixed |
| [463](463-garbled-grant-panics-a-member.md) | A garbled grant makes a member panic as it hands off | fixed |
| [470](470-slow-body-holds-a-ticking-member.md) | A slow body holds up a ticking member for three ticks | fixed |
| [480](480-page-for-a-seats-last-tenant.md) | A guest takes a scan's page that was meant for its seat's last tenant | fixed |
| [481](481-snapshots-begun-for-nobody.md) | A hub begins snapshots for an asker that is gone | fixed |
| [482](482-unread-answers-are-not-weighed.md) | A hub guesses the size of the answers that a guest has not read | fixed |
| [483](483-guest-keeps-old-hash-keys.md) | A guest goes on with its old hash keys in a cluster that was founded again | fixed |
| [484](484-joiner-opens-a-guest-port.md) | A new node opens a guest port in a cluster that has none | fixed |
| [485](485-extension-in-the-hubs-name.md) | A hostile guest's extension passes for the hub's own fetch | fixed |
| [496](496-guest-stays-at-a-hung-disk.md) | A guest stays at a member whose disk hangs, and fails beside a cluster that serves | fixed |
| [486](486-guest-takes-an-outcome-from-another-founding.md) | A guest takes another's outcome in a cluster that was founded again | fixed |
| [487](487-unread-answers-have-no-total.md) | Guests' unread answers have no limit for all together | fixed |
| [488](488-refused-records-have-no-total.md) | Guests' lists of refused records have no limit for all together | fixed |
| [489](489-member-is-taken-for-a-guest.md) | A member whose id is 32,768 or more is taken for a guest | fixed |
| [506](506-bursts-collapse-between-near-sites.md) | Bursts of undeclared bodies collapse between sites that are under 5 ms apart | fixed |
| [507](507-guest-outlives-a-rollback.md) | A guest that outlives a rollback of all disks may take another's outcome | fixed |
| [508](508-slow-link-below-a-site-vertex.md) | Below a site's vertex, a link that turns slow may hold up others for too long | open |
| [520](520-rest-of-a-segment-holds-a-stray.md) | The rest of a segment that the member opened is lent with a stray in it | fixed |
| [521](521-ext4-without-a-journal-skips-syncs.md) | On ext4 without a journal, older kernels' syncs leave writes undurable | fixed |
| [530](530-hottest-objects-keep-their-backlog.md) | At the peak, the hottest objects do not work off a backlog | open |
| [540](540-guest-lingers-with-the-minority.md) | A guest lingers at members that are cut off | fixed |
| [560](560-python-errors-mislead.md) | Two of Python's errors send the user the wrong way | fixed |
| [570](570-full-queue-cannot-be-drained.md) | A full job queue cannot be drained | fixed |
| [571](571-waste-counts-against-the-limit.md) | Expired keys and dropped collections make a cluster refuse writes | fixed |
| [572](572-cut-off-node-looks-sound.md) | A cut-off node passes every health check of a Redis client | fixed |
| [573](573-nearest-cell-takes-every-item.md) | The nearest cell takes every item of a queue | fixed |
| [670](670-faults-that-pass-a-call.md) | Roles leave nodes whose data links pass only a call by trial | fixed |
| [690](690-successor-is-caught-up-too-soon.md) | A dead member's successor calls itself caught up too soon | fixed |
| [691](691-joiner-falls-behind-again.md) | A joiner that already serves calls itself behind again | fixed |
| [730](730-commits-wait-behind-a-standbys-page.md) | Commits wait behind a standby's page of many windows | fixed |
| [731](731-scans-list-reserved-keys.md) | The library's scans list the Redis layer's own keys | fixed |
| [732](732-stall-drops-what-was-sent-before.md) | A stall drops the requests of a client that had closed long before it | fixed |
| [790](790-simulated-scripts-read-real-clocks.md) | Simulated scripts read the machine's clocks | fixed |
| [791](791-barely-enough-lead-costs-retries.md) | A lead that is barely enough costs a script several runs | fixed |
| [796](796-judges-are-slow-in-large-clusters.md) | The judges of a random run take minutes at 600 nodes | fixed |
| [797](797-early-answers-miss-their-route.md) | Answers that leave before a poll miss their route | fixed |

## What the fixes cost the main job
About 7% more processor time, where it was 2% up to f339f93. No change in the waits can be told from noise. The runs are of 600 processes on one 32-core EPYC virtual machine, in turn with 86b2857. All verified. The full rate was not run.

`harbor bench workloads/NAME.toml --rate-scale 0.33 --objects 1000000 --warmup 5 --duration 15 --seed 1`

| | p99, ms: 86b2857 | with the fixes | µs a commit: 86b2857 | with the fixes |
|---|---|---|---|---|
| `shift-change`, at 4e673f3 | 91, 85, 89 | 110, 87, 86 | 360, 333, 353 | 385, 352, 353 |
| `shift-peak`, at 1899ff3 | 172, 164, 164 | 168, 175, 167 | 387, 378, 384 | 392, 405, 388 |
| `shift-change`, at f339f93 | not kept | not kept | 385, 373, 340 | 407, 347, 347 |
| `shift-peak`, at 8145cce | 174, 156, 5,273 | 158, over 10,000, 2,161 | 352, 341, 381 | 376, 375, 405 |
| `shift-peak`, at e4d223f | 199, 157, 155 | 194, 161, 157 | 388, 355, 349 | 408, 381, 376 |

At f339f93 the host was busy during the first three runs. In the quiet ones, the log's p99 was 59 ms against 60 and 61.
At 8145cce it was busy during the last three, when the cores waited for it for 458, 351 and 206 s in all. In the worst, which had the fixes, 1.3% of the transactions missed their deadline. No other run refused any.
At e4d223f it was busy during the first two.

## Found in 370d2925 and since
| | What went wrong | |
|--:|---|---|
| [800](800-early-commit-by-equal-bytes.md) | `commit_retaining` says `Ok` for writes that never committed | fixed |
| [801](801-guest-of-one-node-works-in-mid-restore.md) | A guest of a one-node cluster works in the middle of a restore | fixed |
| [802](802-two-first-starts-lose-the-secret.md) | Two first starts at once lose the cluster's secret, and with it every write | fixed |
| [803](803-neighbours-record-changes-values.md) | A neighbour's record passes every check, and changes values | fixed |
| [804](804-removal-reported-before-it-holds.md) | The library reports a removal before it holds, and a program that believes it loses data | fixed |
| [805](805-write-off-beside-known-damage.md) | `status` advises a write-off beside damage that it reports, and that loses a write | fixed |
| [806](806-removed-node-on-an-empty-disk.md) | A removed node that starts on an empty disk loses a write for good | fixed |
| [807](807-evicted-node-that-boots.md) | An evicted node that merely boots helps to start a second cluster | fixed |
| [808](808-restart-trusts-a-failed-write.md) | After a failed write, a restart trusts the page cache | fixed |
| [809](809-fast-commit-forgets-a-move.md) | With ext4's fast commits, a power cut after defragmenting still loses writes | fixed |
| [810](810-external-journal-skips-the-flush.md) | With ext4's journal on another device, a write that grows a segment is never flushed | fixed |
| [811](811-pair-takes-damage-for-a-torn-write.md) | A cluster of two takes damage before its last records for a torn write | fixed |
| [812](812-replaced-directory-loses-writes.md) | A lone node goes on acknowledging into a directory that was replaced | fixed |
| [813](813-backup-replaces-a-link-or-a-device.md) | `backup` to a pipe, a device or a link says "Saved", and replaces that name | fixed |
| [814](814-renamed-collection-stops-every-salvage.md) | One renamed collection stops every salvage | fixed |
| [815](815-salvage-drops-keys-of-old-copies.md) | A salvage drops keys that its sources hold | fixed |
| [816](816-restore-deletes-a-live-key.md) | `restore --overwrite` deletes a live key whose namesake in the file has expired | fixed |
| [817](817-or-else-keeps-a-retried-write.md) | Python's `or_else` commits the writes of an alternative that retried | fixed |
| [818](818-extend-keeps-the-callers-buffer.md) | Python's `Map.extend` stores a reused buffer's last contents under every key | fixed |
| [819](819-refused-set-with-ttl-is-stored.md) | Python's `set(ttl=)` raises, yet has replaced the value | fixed |
| [820](820-commit-on-keys-that-never-existed-together.md) | A transaction commits on keys that never existed together, as they expire | fixed |
| [821](821-panic-from-a-state-that-never-was.md) | A panic from a state that never was is returned to the caller | fixed |
| [822](822-body-sees-a-renewed-lease-as-expired.md) | A body sees a lease as expired that was renewed in time | fixed |
| [823](823-read-only-guest-misses-a-renewed-key.md) | A read-only guest finds a renewed key missing, and then finds it again | fixed |
| [824](824-paused-read-only-guest-misses-a-live-key.md) | A paused read-only guest is told that a live key is missing | fixed |
| [825](825-read-only-snapshot-lists-expired-keys.md) | A read-only guest's snapshot lists expired keys | fixed |
| [826](826-key-returns-after-a-read-only-guest.md) | A key that a read-only guest found gone comes back | fixed |
| [827](827-listings-show-expired-keys.md) | `KEYS`, `DBSIZE` and `snapshot` show expired keys, in a state that never was | fixed |
| [828](828-lifetime-is-a-second-too-long.md) | A lifetime that the library sets can be a second too long | fixed |
| [829](829-fast-clock-restores-without-overwrite.md) | With a fast clock, `restore` needs no `--overwrite` | fixed |
| [830](830-guest-paused-in-connect-loses-tokens.md) | A guest that was paused as it connected has its tokens applied twice | fixed |
| [831](831-paused-member-makes-guests-lose-tokens.md) | After a member's machine was paused, guests have their tokens applied twice | fixed |
| [832](832-machine-put-back-forgets-new-tokens.md) | A machine that is put back to a snapshot has new tokens forgotten | fixed |
| [833](833-token-is-forgotten-as-it-commits.md) | After a long pause, a token is forgotten as it commits | fixed |
| [834](834-wrong-clock-ends-watches-and-scripts.md) | One wrong wall clock fails others' `EXEC`s, forgets scripts, and leaves placeholders | fixed |
| [835](835-abandoned-requests-commit-after-an-outage.md) | Without a majority, requests of clients that hung up still commit | fixed |
| [836](836-paused-node-runs-abandoned-requests.md) | A paused node runs abandoned requests, if it had no client or its clocks stood still | fixed |
| [837](837-resent-pipeline-is-applied-twice.md) | Part of a pipeline is applied twice after `TRYAGAIN` | fixed |
| [838](838-refused-watch-spoils-the-next-user.md) | A refused `WATCH` spoils the blocks of a pooled connection's next users | fixed |
| [839](839-closed-client-loses-its-last-commands.md) | A sound node drops the last commands of a client that sends and closes | fixed |
| [840](840-busy-loop-counts-as-a-pause.md) | Large replies, or one `CONFIG GET`, make a sound node drop requests | fixed |
| [841](841-empty-key-fails-the-probe.md) | A hash under the empty key ends the sparing of closed clients | fixed |
| [842](842-half-closed-watch-is-refused.md) | A sound node refuses a half-closed client's watched block | fixed |
| [843](843-node-that-never-joined-passes-ping.md) | A node that has yet to join passes every Redis health check | fixed |
| [844](844-other-fields-hide-an-upgrade.md) | `OtherFields` hides a declared upgrade | fixed |
| [845](845-python-upgrade-runs-on-a-present-value.md) | In Python an upgrade runs on a value of the present type | fixed |
| [846](846-omitted-default-hides-an-upgrade.md) | `omit_defaults=True` hides an upgrade | fixed |
| [847](847-map-of-ints-misses-a-float.md) | A Python `Map` of `int` misses a stored `14.0` | fixed |
| [848](848-time-in-a-repeated-hour.md) | A time in the hour that a zone repeats reads back unequal | fixed |
| [849](849-dropped-future-is-applied.md) | A future that is dropped at a full node is applied | fixed |
| [850](850-guest-stops-the-cluster-for-good.md) | One record of a guest stops the whole cluster for good | fixed |
| [851](851-one-byte-ends-all-backups.md) | One byte of a guest ends all backups, scans, sweeps and salvages | fixed |
| [852](852-second-copy-of-a-key-spoils-backups.md) | A guest's second copy of a key replaces its value in every later backup | fixed |
| [853](853-departed-guest-blocks-others.md) | A guest that has gone still blocks distant clients | fixed |
| [854](854-guests-waiters-take-a-gigabyte.md) | One guest's waiters take a gigabyte of its hub | fixed |
| [855](855-small-objects-pass-the-ceiling.md) | Small objects take a guest far past the memory ceiling | fixed |
| [856](856-init-keeps-an-old-clusters-keys.md) | `init` gives a new cluster the old one's private keys | fixed |
| [857](857-the-cluster-file-becomes-readable-by-all.md) | A change of members can make the cluster file readable by all | fixed |
| [858](858-another-user-takes-the-ports-folder.md) | Another local user can take the folder of claimed ports | fixed |
| [859](859-stored-removal-onto-an-emptied-member.md) | A stored `remove` is carried out onto an emptied member, and the cluster never serves again | fixed |
| [860](860-an-interrupted-rewrite-leaves-a-dead-copy.md) | An interrupted upgrade or removal leaves a dead copy on each disk | fixed |
| [861](861-an-upgrade-finds-out-too-late-that-it-cannot-fit.md) | An upgrade needs more room than is said, and finds out when there is no way back | fixed |
| [862](862-open-fails-after-add-nodes.md) | `Harbor::open` fails for good after two calls of `add_nodes`, which also pass the bound on growth | fixed |
| [863](863-copy-of-the-disks-stops-the-original.md) | A copy of the disks, started on other hosts, stops the original cluster | fixed |
| [864](864-commands-on-a-copy-act-on-the-original.md) | Commands on a copy of a local cluster's folder act on the original | fixed |
| [865](865-moment-without-threads-does-lasting-harm.md) | A moment at the limit of threads ends the Redis port, the sweeper or the handling of signals | fixed |
| [866](866-thawed-guest-starves-distant-clients.md) | A thawed guest makes distant clients starve | fixed |
| [867](867-repeated-freezes-hold-others-longer.md) | Each further freeze holds others up for twice as long | fixed |
| [868](868-frozen-waiters-stall-a-queue.md) | Frozen workers that only wait hold a queue up in turn | fixed |
| [869](869-full-cluster-expels-sound-guests.md) | A full cluster expels guests that add nothing | fixed |
| [870](870-guest-with-wide-waiters-is-expelled.md) | A guest with many wide waiters is expelled without end | fixed |
| [871](871-guest-keeps-its-old-role.md) | A guest keeps the role that it connected with | fixed |
| [872](872-added-hub-locks-guests-out.md) | Embedded members lock guests out once an added node is the hub | fixed |
| [873](873-guest-cut-off-from-hub-is-not-piped.md) | A guest that cannot reach the hub alone is never piped | fixed |
| [874](874-guest-keeps-to-its-url.md) | A guest never tries a member that its URL lacks | fixed |
| [875](875-slow-name-stops-guests.md) | One slow name makes guests fail beside a working cluster | fixed |
| [876](876-dead-first-address.md) | A name whose first address is dead stops the operator's commands | fixed |
| [877](877-signals-keep-connect-waiting.md) | `connect` hangs in a program that has an interval timer | fixed |
| [878](878-watch-loop-loses-in-a-full-cluster.md) | In a full cluster a `WATCH` loop loses for ever | fixed |
| [879](879-forked-child-freezes-on-a-map.md) | A forked child freezes on a `Map` that it inherited | fixed |
| [880](880-forked-child-closes-the-wrong-files.md) | A forked child closes the wrong descriptors | fixed |
| [881](881-leader-without-a-port-blocks-replace.md) | Under a leader with no HTTP port, a dead member can be neither replaced nor removed | fixed |
| [882](882-status-calls-a-cut-off-node-up.md) | `status` calls a cut-off node up, and allows one failure too many | fixed |
| [883](883-add-waits-for-a-member-just-cut-off.md) | An `add` that begins just after a member is cut off waits for minutes | fixed |
| [884](884-restore-from-a-pipe-shuts-clients-out.md) | A restore from a pipe shuts all clients out | fixed |
| [885](885-health-hangs-in-a-restore.md) | `/health` hangs on a node that is cut off during a restore | fixed |
| [886](886-backup-gives-up-while-views-change.md) | A backup gives up while nodes are restarted gracefully | fixed |
| [887](887-restart-under-tls-looks-like-a-partition.md) | Under TLS, a clean restart of one rack of 300 nodes is taken for a partition | fixed |
| [888](888-waiter-outlasts-its-deadline.md) | A waiter on a busy key outlasts its deadline many times over | fixed |
| [889](889-removal-excuses-the-wrong-writes.md) | The note of a removal does not follow the writes | fixed |
| [890](890-full-cluster-refuses-a-new-score.md) | A full cluster refuses to change a score in a large sorted set | fixed |
| [891](891-a-refused-node-rewrites-the-cluster-file.md) | A refused `harbor node` has already rewritten the running one's cluster file | fixed |
| [892](892-command-of-another-format-changes-the-file.md) | A command of another format changes the cluster file, and others give a wrong cause | fixed |
| [893](893-own-certificates-forbid-add.md) | With the operator's own certificates, `add` and `replace` always fail | fixed |
| [894](894-interrupted-add-cannot-be-repeated.md) | An `add` that is interrupted between its steps cannot be repeated as it was given | fixed |
| [895](895-scrub-takes-two-periods.md) | After a start, the scrub takes two periods to find damage | fixed |
| [896](896-python-snapshot-ends-in-a-slow-loop.md) | A Python snapshot fails though its loop never pauses | fixed |
| [897](897-multiprocessing-child-drops-transactions.md) | A `multiprocessing` child's exit drops its open transactions | fixed |
| [898](898-gil-waits-count-after-setuid.md) | After `setuid`, waits for the GIL count against a body's time | fixed |
| [899](899-python-refuses-values-that-fit.md) | Python refuses two kinds of value that fit their type | fixed |
| [900](900-unlisted-breaks-of-the-rust-api.md) | The changelog lacks some breaks of the Rust API | fixed |
| [901](901-discovery-lets-locked-reads-go.md) | `lock_reads` lets its keys go when the body discovers another | open |
| [902](902-long-range-by-name-is-walked.md) | `ZREMRANGEBYLEX` fails on a long range if the scores differ | fixed |
| [903](903-request-of-7-mb-is-over-32-mib.md) | A request of 7 MB is refused as over 32 MiB | fixed |
| [904](904-salvage-calls-a-whole-state-lost.md) | A salvage calls a whole state lost, and reads a wrong file whole | fixed |
| [905](905-init-keeps-spaces-in-host-names.md) | `init` keeps spaces in host names | fixed |
| [906](906-head-of-health-asks-for-a-password.md) | `HEAD /health` and `HEAD /ready` ask for a password | fixed |
| [907](907-top-stands-still-after-a-step-back.md) | After the clock is put back, `harbor top` shows an old rate | fixed |
| [1000](1000-reader-of-large-values-takes-locks.md) | A reader of large values takes locks | fixed |
| [1001](1001-wide-reader-waits-behind-wide-writers.md) | A reader of over 64 keys waits behind its process's writers of other keys | fixed |
| [1002](1002-hub-ignores-a-timeout.md) | At a hub, a call does not know that its timeout is up | fixed |
| [1003](1003-reader-of-large-values-cannot-read-on.md) | A reader of large values can never read on in a snapshot | fixed |
| [1010](1010-blocking-pop-deadlocks-full-buffers.md) | A blocking pop in a pipeline deadlocks a node's full buffers | fixed |
| [1011](1011-quit-cuts-off-unread-replies.md) | After `QUIT`, replies that are not read in 10 s are thrown away | fixed |
| [1012](1012-two-members-are-too-large-to-draw.md) | After a long range is removed, two members are too large for `ZRANDMEMBER` | fixed |
| [1013](1013-scripts-garbage-counts-as-memory.md) | A script's garbage counts against its 64 MiB | fixed |
| [1014](1014-scripts-lower-the-argument-limit.md) | Other scripts lower the number of arguments that `redis.call` takes | fixed |
| [1020](1020-finished-restore-is-called-unfinished.md) | A restore that has ended is called unfinished | fixed |
| [1021](1021-tokens-of-an-aborted-restore.md) | Tokens of an aborted restore outlive `FLUSHALL`, and swallow writes | fixed |
| [1022](1022-two-backups-pass-for-one.md) | Two backups pass for one, if their values carry their own CRC-32 | fixed |
| [1030](1030-one-short-disk-stops-the-cluster-after-a-setting.md) | One short disk stops the cluster, after a setting changes the number of shards | fixed |
| [1031](1031-an-emptied-home-fills-the-other-disks.md) | An emptied node that becomes the home fills all other disks | fixed |
| [1032](1032-old-copy-overwrites-newer-fields.md) | An old copy overwrites the newer fields of a large hash in a salvage | fixed |
| [1033](1033-old-copy-takes-a-renamed-collection.md) | An old copy takes a renamed collection away in a salvage | fixed |
| [1034](1034-old-tables-hide-newer-copies.md) | Older saved tables hide the last writes of newer copies | fixed |
| [1035](1035-tokens-of-a-finished-restore.md) | Tokens of a finished restore outlive `FLUSHALL`, and swallow writes | fixed |
| [1036](1036-even-upgrade-has-no-way-on-or-back.md) | One short disk leaves an even cluster's upgrade with no service and no way back | fixed |
| [1040](1040-copy-put-back-file-by-file.md) | A lone node serves an older copy that was put back under it file by file | fixed |
| [1043](1043-strangers-bad-sector-stops-a-node.md) | Another program's bad sector stops a sound node | fixed |
| [1044](1044-scrub-of-a-growing-log.md) | The scrub of a growing log takes two periods | fixed |
| [1050](1050-struct-wins-a-value-from-a-map.md) | A struct that could not have stored a value wins it from a map | fixed |
| [1051](1051-dropping-a-field-is-refused.md) | The recipe to drop a field is refused beside `OtherFields` | fixed |
| [1052](1052-hub-carries-an-argument.md) | A hub commits a call with an argument that it only carried | fixed |
| [1053](1053-lists-in-two-orders-agree.md) | Readings whose lists are in different orders count as agreeing | fixed |
| [1054](1054-older-check-fails-present-values.md) | In Python, an older type's own check fails present values | fixed |
| [1055](1055-misleading-upgrade-steps.md) | Three upgrade steps mislead | fixed |
| [1056](1056-extend-deletes-a-twin.md) | `Map.extend` deletes one of two stored spellings | fixed |
| [1057](1057-python-bodies-take-longer.md) | Large Python bodies take longer, and may pass their time limit | open |
| [1060](1060-refused-block-loses-its-guard.md) | What is sent behind a refused `EXEC` takes its guard away | fixed |
| [1061](1061-stalled-leader-hides-a-pause.md) | A leader's stalls hide a follower's pause from it | fixed |
| [1062](1062-gate-waits-for-one-shard.md) | While one shard is rebuilt, a quiet node's Redis writes to all others wait | fixed |
| [1070](1070-listing-keeps-keys-that-expired-together.md) | A listing shows most of the keys that expired together | fixed |
| [1071](1071-reading-script-stops-a-caches-writers.md) | One reading script on a cache stops the writers of its keys | fixed |
| [1072](1072-refused-script-deletes-live-keys.md) | A script that is refused deletes live keys | fixed |
| [1073](1073-one-listing-hushes-again-and-again.md) | One listing takes tens of seconds, and holds all writers up again and again | fixed |
| [1080](1080-word-outlasts-its-command.md) | The operator's word outlasts an interrupted command | fixed |
| [1081](1081-upgraded-cluster-keeps-a-dead-member.md) | An upgraded cluster keeps a dead member that the bound would let go | limit |
| [1082](1082-upgrade-steps-omit-old-copies.md) | The upgrade's steps omitted the condition on old copies | fixed |
| [1090](1090-older-dict-takes-a-records-value.md) | An older `dict`'s upgrade runs on the values of the record after it | fixed |
| [1091](1091-salvage-brings-back-popped-members.md) | A salvage with one lost write brings back a sorted set's popped members | fixed |
| [1120](1120-a-checkpoint-for-new-members-fills-the-disks.md) | The checkpoint after a change of members fills the disks | fixed |
| [1130](1130-forged-value-stops-every-restore.md) | One well-formed value of a guest stops every restore | fixed |
| [1131](1131-salvage-misses-a-short-branch.md) | A salvage says "Complete" beside a disk of a short branch | fixed |
| [1150](1150-copy-written-over-a-running-node.md) | A lone node may still serve an older copy that was put under it | fixed |
| [1200](1200-change-of-members-spends-the-spare-disk.md) | During a change of members, an even cluster has no disk to spare | fixed |
| [1201](1201-flushall-is-not-atomic.md) | `FLUSHALL` is not atomic | fixed |
| [1202](1202-reused-token-has-no-result-after-a-restore.md) | A token that was used before and after a backup has no result after the restore | fixed |
| [1203](1203-idle-nodes-serve-though-large-writes-stall.md) | Idle nodes say that they serve though no large write can commit | fixed |
| [1204](1204-idle-cluster-is-in-doubt.md) | `status` is in doubt of an idle cluster that can commit | fixed |
| [1205](1205-guest-keeps-objects-for-ever.md) | A hostile guest can keep objects from everybody else | fixed |
| [1206](1206-one-user-takes-all-seats.md) | One user's guests can take all of a hub's seats, snapshots and connections | fixed |
| [1207](1207-guest-leaves-gigabytes-of-lists.md) | A hostile guest can leave 5 GB of logged lists | fixed |
| [1208](1208-removed-node-keeps-its-rights.md) | A removed node's file and key still operate the cluster | fixed |
| [1209](1209-script-overruns-its-second.md) | A script can overrun its time limit | fixed |
| [1210](1210-flood-pushes-out-a-slow-caller.md) | A flood of connections pushes out a caller that has not yet logged in | fixed |
| [1211](1211-passwords-in-the-clear.md) | A node takes passwords in the clear on an open address | fixed |
| [1212](1212-weak-address-randomization.md) | The program's addresses are less random than usual | fixed |
| [1213](1213-indirect-heartbeats-are-unsigned.md) | Indirect heartbeats and requests for copies are not signed | fixed |
| [1214](1214-certificate-works-before-its-date.md) | A certificate works before its first day | fixed |
| [1215](1215-read-only-watcher-delays-writers.md) | A read-only Redis user can make writers wait | limit |
| [1216](1216-recursive-enum-overflows-a-small-stack.md) | A recursive untagged enum can still end the process | fixed |
| [1217](1217-procedure-ends-its-hub.md) | A procedure that ends its process takes a hub with it | open |
| [1218](1218-stalls-that-were-never-traced.md) | Stalls that were never traced | open |
| [1219](1219-partial-partition-puts-all-on-the-leader.md) | A partial partition can put every role and all data on the leader | open |
| [1220](1220-ill-ranked-nodes-campaign-late.md) | An election can take minutes if only ill-ranked nodes reach a majority | fixed |
| [1221](1221-wrong-mtu-pauses-again-and-again.md) | A link that loses large packets pauses commits again and again | fixed |
| [1222](1222-rebuild-waits-for-a-hung-read.md) | A rebuild waits for a member whose read hangs while its link is busy | fixed |
| [1223](1223-script-by-the-time-holds-its-keys.md) | A script that names its keys by the time can hold them for long, and then be refused | open |
| [1224](1224-finalizer-guard-can-be-lost.md) | Python's guard against a finalizer that uses a `Tx` can be lost | fixed |
| [1225](1225-waiter-woken-in-a-stall-gets-unknown.md) | A waiter that is woken late in a stall gets `Unknown` | fixed |
| [1226](1226-starved-body-gets-the-time-limit.md) | A starved body gets the error of the time limit | open |
| [1227](1227-full-cluster-refuses-a-guests-excused-writes.md) | A cluster that stays full comes to refuse a guest's excused writes | fixed |
| [1228](1228-memory-limit-can-be-passed.md) | The memory limit's ceiling can be passed | open |
| [1229](1229-undeclared-keys-take-quadratic-time.md) | Undeclared keys can still take quadratic time | open |
| [1300](1300-damage-to-the-logs-end-passes-for-torn.md) | Some damage to the log's end still passes for a torn write | fixed |
| [1301](1301-old-logs-have-no-addresses.md) | In a log of formats 26 to 29, a neighbour's record still passes every check | fixed |
| [1302](1302-pair-refuses-for-an-unacknowledged-write.md) | A pair refuses to serve for a damaged write that was never acknowledged | fixed |
| [1303](1303-checkpoint-fills-the-smaller-disks.md) | The checkpoint after a change of members fills disks that have less room than its home's | fixed |
| [1304](1304-no-room-is-kept-on-the-disks.md) | No room is kept on the disks, so writes can stop every node | fixed |
| [1305](1305-upgrade-misjudges-a-nodes-room.md) | An upgrade misjudges the room that a node needs | fixed |
| [1306](1306-salvage-misses-a-trimmed-branch.md) | A salvage misses a branch that the history no longer records | fixed |
| [1307](1307-salvage-does-not-name-a-lost-collection.md) | A salvage does not name a collection whose own key is lost | fixed |
| [1308](1308-dbsize-counts-bad-objects.md) | `DBSIZE` counts the entries of bad objects | fixed |
| [1309](1309-aborted-restore-leaves-tokens-without-writes.md) | An aborted restore leaves tokens without their writes | fixed |
| [1310](1310-two-salvages-replace-each-other.md) | Of two salvages to one name, the later replaces the earlier | fixed |
| [1311](1311-suspended-backup-does-not-start-over.md) | A backup that is suspended for a minute fails, and does not start over | fixed |
| [1312](1312-request-at-an-outages-start-counts-twice.md) | A Redis request at the start of an outage can count twice | fixed |
| [1313](1313-rest-of-a-slow-pipeline-runs.md) | The rest of a refused pipeline runs if it comes slowly | fixed |
| [1314](1314-refusal-fails-the-next-users-block.md) | A refusal can still fail the block of a pooled connection's next user | fixed |
| [1315](1315-lone-node-misses-a-pause.md) | A lone node does not notice a pause in which its clock stood still | fixed |
| [1316](1316-outage-drops-a-client-that-only-sends.md) | An outage drops the requests of a client that has just sent them and closed | limit |
| [1317](1317-time-to-live-on-a-snapshot-is-short.md) | After a pause, a reader can be told too short a time to live | fixed |
| [1318](1318-flushall-goes-on-after-a-pause.md) | After a pause, an abandoned `FLUSHALL` deletes a further page | fixed |
| [1319](1319-read-only-guest-can-hush-all-writers.md) | A read-only guest can hold up all writers by asking for a hush | fixed |
| [1320](1320-too-large-weighs-later-objects.md) | `TooLarge` may rest on objects that came after the run's time | fixed |
| [1520](1520-listing-starves-beside-very-slow-bodies.md) | A listing can starve beside bodies of over four seconds | fixed |
| [1500](1500-lenders-have-no-marks-of-their-own.md) | Members whose hub writes for them have no marks of their own | fixed |
| [1530](1530-turn-on-cached-keys-ends-early.md) | A `WATCH` turn on cached keys ends in half its time | fixed |
| [1420](1420-rewrite-skips-a-late-report.md) | A removal that lacks room goes on if the short member reports late | fixed |
| [1421](1421-catching-up-fills-other-disks.md) | One node's catching up fills the disks of sound nodes | fixed |
| [1422](1422-waiting-node-marks-its-directory.md) | A waiting node shuts the old release out, merely to delete a spare segment | fixed |
| [1400](1400-timeout-comes-late.md) | A waiter's timeout comes late by as long as its run took | fixed |
| [1410](1410-spoiled-receipts-refuse-new-tokens.md) | One forged byte in a list of receipts fails new tokens for good | fixed |
| [1411](1411-invisible-keys-keep-the-cluster-full.md) | A guest's invisible keys keep the cluster full for good | fixed |
| [1412](1412-forged-stamp-ends-later-tokens.md) | A forged stamp makes other clients' later tokens apply twice | fixed |
| [1413](1413-follow-repeats-an-equal-value.md) | `follow` gives an equal value again | fixed |
| [1414](1414-guest-plants-a-script.md) | `EVALSHA` runs text that a guest has planted | fixed |
| [1423](1423-add-waits-beyond-the-bound.md) | `cluster add` waits for minutes if the bound on growth falls meanwhile | fixed |
| [1550](1550-word-outlasts-its-command-briefly.md) | The operator's word outlasts a killed command by ten seconds | fixed |
| [1551](1551-block-runs-on-a-new-connection.md) | After a refused `WATCH`, a client that reconnects by itself runs its block unguarded | fixed |
| [1552](1552-retried-redis-write-that-could-be-spared.md) | Two kinds of retried Redis write still count twice, though they need not | fixed |
| [1553](1553-retry-without-a-token.md) | A Redis write that is sent again without a token can count twice | limit |
| [1554](1554-time-to-live-is-short-by-a-read.md) | A time to live can be short by as long as its read took | fixed |
| [1555](1555-own-restore-writes-keys-before-tokens.md) | A program's own restore, if aborted, can leave writes without their tokens | fixed |
| [1556](1556-hostile-guest-still-delays-others.md) | A hostile guest can still hold others up, again and again | fixed |
| [1557](1557-disks-that-look-sound.md) | Some wrong disks look just like sound ones | limit |
| [1558](1558-leaps-of-a-clock-shorten-tokens.md) | Leaps of the sweeper's monotonic clock shorten a token's time | fixed |
| [1559](1559-three-needless-errors.md) | Three errors where an answer could be had | open |
| [1470](1470-withheld-token-seems-to-have-changed-nothing.md) | A token of an aborted restore seems to have changed nothing | fixed |
| [1471](1471-rehearsal-sends-guests-to-the-original.md) | The runbook's rehearsal sends the copy's guests to the original | fixed |
| [1460](1460-burst-of-guests-is-refused.md) | An empty cluster refuses a burst of sound guests | fixed |
| [1461](1461-guests-backlog-holds-up-other-keys.md) | A guest's backlog on one key holds up its other transactions | fixed |
| [1462](1462-guest-stays-with-a-cut-off-member.md) | A guest stays with its URL's member, though that is cut off | fixed |
| [1463](1463-running-body-keeps-its-old-role.md) | A running body keeps its guest's old role | fixed |
| [1464](1464-waiters-lock-their-user-out.md) | A user's waiters lock it out once its share shrinks | fixed |
| [1430](1430-nightly-token-is-not-forgotten.md) | A short-lived program's reused token is acknowledged without running | fixed |
| [1431](1431-nightly-token-outlasts-a-reboot.md) | After a reboot or a restore, a short-lived program may never forget a token | fixed |
| [1570](1570-wake-up-is-late-by-its-run.md) | Some wake-ups come late by as long as their run took | fixed |
| [1571](1571-script-flush-is-not-atomic.md) | `SCRIPT FLUSH` is not atomic | fixed |
| [1450](1450-copy-of-a-lone-nodes-whole-folder.md) | A lone node serves an older copy of its whole folder | fixed |
| [1440](1440-node-stays-out-of-service-after-a-flush.md) | A node stays out of service after a flush | fixed |
| [1441](1441-second-flushall-fails.md) | Of two `FLUSHALL`s at once, one fails | fixed |
| [1442](1442-watch-hangs-after-a-flush.md) | A contended `WATCH` hangs for good after a flush | fixed |
| [1472](1472-salvage-drops-live-members.md) | A salvage with one lost write drops a sorted set's live members | fixed |
| [1572](1572-clients-without-tls-need-no-insecure.md) | `clients = false` takes passwords in the clear without `insecure` | fixed |
| [1573](1573-slow-block-gets-nil-for-ever.md) | A contended block that is over the time limit may get nil for ever | fixed |
| [1621](1621-stalled-pipeline-is-broken.md) | A half-run pipeline that stalls loses its connection, and a stock client sends it all again | limit |
| [1622](1622-watch-loop-that-no-node-knows-again.md) | A `WATCH` loop loses its bound if no node can know its retry | open |
| [1623](1623-refused-connection-serves-no-more.md) | A Redis client that has read `TRYAGAIN` must send again on another connection | limit |
| [1624](1624-abandoned-flush-behind-another.md) | An abandoned `FLUSHALL` that waits behind another may still run | fixed |
| [1625](1625-watch-loop-that-slows-down-fails-again.md) | A `WATCH` loop that is slow only in its turn fails more than once | open |
| [1700](1700-one-disk-of-another-branch-overrules-the-majority.md) | One disk of another branch overrules a sound majority | fixed |
| [1701](1701-lone-node-serves-a-copy-that-was-started.md) | A lone node serves an older copy that was once started | fixed |
| [1713](1713-struct-with-a-dict-cannot-be-upgraded.md) | A Python record with a `dict` field cannot be upgraded | fixed |
| [1720](1720-lost-end-of-a-flush-empties-the-salvage.md) | One lost record after a `FLUSHALL` empties a salvage | fixed |
| [1721](1721-salvage-in-mid-flush-keeps-dead-parts.md) | A salvage from the middle of a `FLUSHALL` keeps parts that nothing frees | fixed |
| [1610](1610-read-only-guest-outlives-its-keys.md) | A read-only guest's body whose keys keep expiring may have over 8 retries | open |
| [1611](1611-time-limit-on-values-that-never-were.md) | `TimeLimit` can rest on values that never became durable | fixed |
| [1612](1612-members-ration-a-hush-out-of-step.md) | A read-only guest's listing of a busy cache may never end | fixed |
| [1710](1710-block-runs-after-a-watch-of-too-many-keys.md) | A block runs unguarded after a `WATCH` that is over a size limit | fixed |
| [1706](1706-abandoned-write-behind-hung-disks.md) | While the majority's disks hang, a Redis write that its client has abandoned is applied later | fixed |
| [1702](1702-copy-of-a-founder-discards-the-notes.md) | A copy from before the first start discards the notes | fixed |
| [1703](1703-missing-marks-pass-for-unwritten.md) | Marks that are cut short or missing pass for never written | fixed |
| [1704](1704-second-copy-erases-the-handed-marks.md) | A second copy overwrites the handed marks with the first copy's | fixed |
| [1705](1705-stale-note-refuses-a-rollback.md) | A stale note keeps a cluster from a rollback | fixed |
| [1631](1631-storm-that-discovers-in-turns.md) | A storm whose bodies must discover in turns has more aborts than commits | open |
| [1650](1650-changed-password-needs-a-restart.md) | A changed password shuts nobody out until every node is restarted | fixed |
| [1711](1711-waiter-is-refused-in-a-burst.md) | A waiter gets `OutOfMemory` while other guests of its user have a burst | fixed |
| [1714](1714-guest-never-learns-of-later-members.md) | A guest that connected before its cluster started or grew never learns of the other members | fixed |
| [1716](1716-long-queue-starves-among-short-ones.md) | A new guest's first write waits for as long as other guests' load lasts | fixed |
| [1712](1712-flush-refuses-a-guests-writes.md) | A `FLUSHALL` makes a guest's plain writes fail with `OutOfMemory` | fixed |
| [1715](1715-exit-in-a-flush-drops-open-writes.md) | A program that exits during a `FLUSHALL` drops its open writes | fixed |
| [1722](1722-lost-inner-part-costs-a-list-its-leaves.md) | One damaged record costs a salvaged list many intact items | fixed |
| [1723](1723-add-waits-for-a-dead-newcomer.md) | `cluster add` waits in silence for a new member that has died | fixed |
| [1724](1724-salvage-calls-a-finished-restore-unfinished.md) | A salvage says that a finished restore had not ended | fixed |
| [1725](1725-backup-holds-garbage.md) | A backup holds dropped collections, and may be refused for them | fixed |
| [1730](1730-copy-of-an-older-format-overrules-upgraded-disks.md) | A copy that an older release has started overrules upgraded disks | fixed |
| [1731](1731-rehearsed-upgrade-overrules-older-disks.md) | One disk of a rehearsed upgrade overrules the disks that await theirs | fixed |
| [1732](1732-add-takes-the-operators-key-for-its-own.md) | `cluster add` takes the operator's `ca.key` for its own, and may overwrite it | fixed |
| [1733](1733-child-that-connects-early-or-late-drops-transactions.md) | A `multiprocessing` child that connects early or late still drops its transactions | fixed |
| [1734](1734-copy-overrules-members-that-share-flushes.md) | A copy still overrules a cluster whose hub writes for its members | fixed |
| [1651](1651-removed-node-can-still-look.md) | A removed node's files can still look at the cluster, and link to its nodes | open |
| [1750](1750-write-behind-long-turns-counts-twice.md) | With no fault, a stock client's write counts twice behind long turns | fixed |
| [1751](1751-slow-read-only-loop-fails-twice.md) | A read-only user's `WATCH` loop fails twice if each attempt takes over 200 ms | fixed |
| [1780](1780-declared-large-collection-falls-behind.md) | Writers that declare a large collection fall behind a light load | fixed |
| [1740](1740-full-disks-refuse-the-end-of-a-restore.md) | Full disks refuse the end of a restore, and a flush | fixed |
| [1741](1741-burst-outruns-the-reserve-on-the-disks.md) | A burst of large writes fills disks that are nearly full | fixed |
| [1742](1742-containers-count-the-same-space.md) | Nodes in containers each count the same free space | fixed |
| [1743](1743-restart-fills-disks-that-refuse-writes.md) | A restart fills a store that has less than two segments free | fixed |
| [1744](1744-one-short-disk-refuses-as-a-view-begins.md) | One short disk can have writes refused as a view begins | fixed |
| [1745](1745-cancelled-removal-still-asks-for-room.md) | A removal that was taken back still asks for room | fixed |
| [1746](1746-roles-keep-going-to-nodes-that-flap.md) | Roles keep going to nodes whose data links flap | fixed |
| [1760](1760-split-restore-loses-collections.md) | A restore over several handles finishes without its large collections | fixed |
| [1761](1761-restored-token-outlasts-its-term.md) | A short-lived program gets the old result once for each restored token | fixed |
| [1762](1762-token-outlasts-a-reboot.md) | The first run after a reboot finds an old token still used | limit |
| [1763](1763-each-token-outlasts-a-reboot.md) | After a reboot, a short-lived program finds each of its tokens used once more | fixed |
| [1764](1764-standstills-starve-a-writer.md) | A chain of standstills can starve a writer | open |
| [1770](1770-idle-hub-keeps-a-break-to-itself.md) | An idle hub never tells a member that its stream is broken, so the member never catches up | fixed |
| [1771](1771-handshake-goes-in-large-segments.md) | With a wrong MTU and long certificates, no link opens again | fixed |
| [1772](1772-handshake-does-not-trickle.md) | Under TLS, no link opens through a proxy that swallows bursts as long as a handshake | open |
| [1790](1790-command-without-the-key-waits-in-silence.md) | A command that lacks the operator's key waits in silence, or takes live nodes for dead | fixed |
| [1791](1791-lost-key-needs-a-restart.md) | A lost operator's key cannot be replaced in time to save the nodes' tables | fixed |
| [1800](1800-salvage-doubles-a-lists-items.md) | A salvage puts a list's items in twice | fixed |
| [1801](1801-stop-in-a-flush-holds-everybody-up.md) | An orderly stop of the node that flushes holds everybody up | fixed |
| [1802](1802-python-follow-repeats-an-equal-value.md) | Python's `follow` gives an equal value again | fixed |
| [1970](1970-guest-that-may-write-delays-others.md) | A hostile guest that may write can hold others up, and any can flood its hub | open |
| [1971](1971-member-waits-behind-a-burst-of-readers.md) | A member's write waits behind another member's burst that reads the same key | open |
| [1975](1975-burst-of-new-values-overshoots.md) | A burst of new values from many guests fills disks that are nearly full | fixed |
| [1976](1976-upgrade-in-containers-counts-the-same-space.md) | An upgrade of nodes in containers counts the same free space for each | fixed |
| [1960](1960-salvaged-leaf-out-of-order.md) | A salvage may put a leaf of a damaged list back out of order | fixed |
| [1941](1941-salvage-drops-a-map-in-silence.md) | A salvage drops a map in silence if the record that made it large is lost | fixed |
| [1965](1965-standstill-costs-a-declared-body-its-run.md) | A standstill can cost a declared body its run | open |
| [1900](1900-disk-of-an-abandoned-history-overrules.md) | After a rollback, one disk of the abandoned history overrules the majority | fixed |
| [1901](1901-disk-from-a-later-view-is-admitted.md) | A disk from a later view of another history is admitted | fixed |
| [1902](1902-old-copy-has-the-log-trimmed.md) | An old copy that was once started apart has every log trimmed | fixed |
| [1920](1920-abandoned-flush-runs-later.md) | A flush whose client has given up runs later | fixed |
| [1921](1921-timed-out-pipeline-counts-again.md) | A pipeline that has timed out counts again | fixed |
| [1923](1923-own-flush-drops-the-rest.md) | A long flush drops what its client has sent behind it | fixed |
| [1940](1940-salvage-without-marks-is-complete.md) | A salvage is called complete though the marks are gone | fixed |
| [1942](1942-new-node-gets-an-absolute-path.md) | A new host gets the operator's own absolute path | fixed |
| [1985](1985-guests-bursts-take-every-place.md) | Guests' bursts that wait for a few busy keys can take every place at a hub | open |
| [1944](1944-restores-own-token-refuses-the-next.md) | A restore's own token makes the next backup need `--overwrite` | fixed |
| [1945](1945-repeated-local-replace-adds-two.md) | A local `replace` that is repeated adds a second node | open |
| [1946](1946-change-of-members-replaces-a-linked-file.md) | A change of members replaces a linked cluster file, and changes its owner | fixed |
| [1990](1990-slow-body-keeps-the-ration.md) | What a slow body has committed early keeps others from the ration | fixed |
| [2010](2010-salvaged-list-has-items-twice.md) | A salvage with a gap may put a list's items in twice | fixed |
| [2011](2011-old-leaf-puts-items-out-of-order.md) | A salvage with a gap may leave an old leaf's items out of order | fixed |
| [2000](2000-stopping-member-makes-a-guest-forget-the-others.md) | A member that stops can make a guest forget the other members | fixed |
| [2020](2020-sleeping-pops-look-for-a-close.md) | Sleeping pops keep the processor busy | fixed |
| [2021](2021-write-behind-a-slow-read-is-not-withdrawn.md) | A write behind a slow read runs after its client has given up | fixed |
| [2022](2022-pipeline-that-waits-twice-is-not-withdrawn.md) | A pipeline that waits more than once may run after its client has given up | fixed |
| [2040](2040-salvage-sets-aside-values-equal-by-chance.md) | A salvage sets aside a list's items that are equal by chance | fixed |
| [2050](2050-script-outwaits-a-short-time-limit.md) | A script that waits for its time may pass a short time limit | open |
| [2100](2100-salvaged-map-has-removed-members.md) | A salvage with a gap may bring back a map's members whose removal is left | fixed |
| [2101](2101-old-root-outlives-its-items.md) | A salvage leaves a collection's older value under its key, though later removals are left | fixed |
| [2110](2110-java-close-passes-for-a-request.md) | Under TLS 1.3, a Java client's write counts twice | fixed |
| [2111](2111-last-reply-is-lost-with-its-packet.md) | A popped item's reply is lost if its packet is | fixed |
| [2112](2112-containers-with-own-boot-ids-count-the-same-space.md) | Containers with boot ids of their own each count the same free space | fixed |
| [2113](2113-file-system-of-no-size-is-refused.md) | `cluster up` refuses a file system that states no size | fixed |
| [2120](2120-guest-serves-a-restore-that-came-back.md) | After a rollback of all disks, a guest works in the middle of a restore | fixed |
| [2121](2121-overwrite-hides-what-it-kept.md) | `restore --overwrite` says "Restored" of a state that never existed | fixed |
| [2130](2130-clearing-a-cache-deletes-the-objects.md) | Clearing a cache deletes the application's objects | fixed |
| [2180](2180-salvage-panics-on-a-key-in-two-leaves.md) | A salvage panics if two leaves of a map have the same key | fixed |
| [2181](2181-salvage-brings-back-long-keys.md) | A salvage brings back removed members of a map whose keys share 64 bytes, or after a forced start | fixed |
| [2182](2182-salvage-cannot-tell-an-old-collections-key.md) | A salvage cannot tell whose an earlier release's parts are, and leaves that key an older value | fixed |
| [2183](2183-salvage-misses-a-collection-that-came-and-went.md) | A salvage leaves a key an older value, unnamed, if both its growth and its deletion are lost | fixed |
| [2184](2184-close-behind-undecrypted-input.md) | Under TLS, a write counts twice if its client's close lies behind input that has no room | fixed |
| [2185](2185-application-may-not-clear-its-cache.md) | The user that `harbor init` makes for applications may not clear a cache | fixed |
| [2200](2200-feed-denies-an-expiry.md) | The feed says that a key had not expired, if a collection takes its place | fixed |
| [2201](2201-json-key-that-finds-no-row.md) | A key or a row that `TABLE.RANGE` gives is taken for another when it is given back | fixed |
| [2230](2230-close-waits-behind-a-slow-drain.md) | Under TLS, a write counts twice if its client's close waits behind megabytes of pipeline | fixed |
| [2260](2260-moment-in-a-flush-lacks-other-writes.md) | An archive lacks the moments in a flush, though clients wrote in them | fixed |
| [2261](2261-keys-in-a-script-starts-a-backup-over.md) | A script that calls `KEYS` starts a backup over | fixed |
| [2390](2390-key-outlives-a-flush-by-chance.md) | A key may outlive a flush by chance | fixed |
| [2400](2400-spread-data-swamps-crowded-machines.md) | Spread data can swamp crowded machines, and calls then fail with no fault | fixed |
| [2430](2430-import-keeps-doubtful-numbers-as-text.md) | With no type to go by, an import stores some numbers of a column as text | fixed |
| [2460](2460-rival-scheduler-drops-runs-for-ever.md) | Under a rival scheduler, a body that lacks room may be run for ever | fixed |
| [2461](2461-log-is-not-trimmed-after-hung-homes.md) | After the disks of all homes have hung, an idle cluster leaves its log untrimmed | fixed |
| [2462](2462-slow-script-waits-out-a-hung-disk.md) | A slow script on a sound node may wait until another's disk no longer hangs | open |
| [2500](2500-writers-of-a-table-undo-each-others-entries.md) | Writers of a table undo each other's entries | fixed |
| [2510](2510-thousand-nodes-collapsed-once.md) | A thousand nodes on one machine once gave up most of their load | open |

## Found in 4d2deb90 and since
| | What went wrong | |
|--:|---|---|
| [3000](3000-idle-trim-deletes-live-entries.md) | A trim that removes nothing deletes live entries | fixed |
| [3001](3001-idle-acknowledgement-deletes-its-group.md) | An acknowledgement that gives 0 deletes its group | fixed |
| [3002](3002-an-import-gives-its-expiry-to-a-table-that-exists.md) | An import gives its expiry to a collection that exists | fixed |
| [3003](3003-a-load-stores-a-batch-twice.md) | A load stores a batch twice, over later writes | fixed |
| [3004](3004-the-environment-beats-a-typed-directory.md) | `HARBOR_URL` beats a typed `--dir` | fixed |
| [3005](3005-a-queues-import-repeats-jobs.md) | Each run of a queue's import repeats its first jobs, and a stream's loses entries | fixed |
| [3006](3006-a-prefix-goes-before-a-streams-ids.md) | `--prefix` goes before a stream's ids | fixed |
| [3007](3007-lost-store-is-repaired-only-for-the-last-view.md) | Members of a lost store repair only the last view's part | fixed |
| [3008](3008-mended-store-hides-its-older-packs.md) | A mended store hides its older packs | fixed |
| [3009](3009-start-prefers-the-damaged-copy.md) | A start prefers a damaged copy to the one that repaired it | fixed |
| [3010](3010-running-members-miss-a-store-that-is-put-back.md) | Running members miss a store that is put back | fixed |
| [3011](3011-scrub-misses-marks-and-heads.md) | The scrub reads neither a store's marks nor its heads | fixed |
| [3012](3012-salvage-drops-an-old-copy-of-a-store.md) | A salvage throws away a store's old copy when it is given the newer one too | fixed |
| [3013](3013-salvage-passes-over-later-views.md) | A salvage passes over what stores hold of later views, and refuses stores alone | fixed |
| [3014](3014-archive-misses-a-lost-file.md) | An archive's missing file is not noticed, and an old state is restored as the latest | fixed |
| [3015](3015-burst-deletes-an-archives-history.md) | A burst of writes makes `--keep` delete an archive's whole history | fixed |
| [3016](3016-interrupted-subscriber-loses-messages.md) | A signal makes a Python subscriber lose messages in silence | fixed |
| [3017](3017-unsubscribe-drops-acknowledged-messages.md) | `UNSUBSCRIBE` drops messages that were acknowledged before it | fixed |
| [3018](3018-stop-cuts-off-a-reply.md) | SIGTERM cuts off the reply of a pop that has committed | fixed |
| [3019](3019-exact-drops-columns-and-changes-cells.md) | A CSV file with `$exact` drops unknown columns, and changes cells that nobody edited | fixed |
| [3020](3020-a-round-trip-drops-small-things.md) | An export and its import drop a row of blanks, an empty stream, a last id and an expiry | fixed |
| [3021](3021-a-load-brings-back-a-dropped-index.md) | A load brings back an index that was dropped | fixed |
| [3022](3022-recent-copy-of-a-store-is-served.md) | A recent copy of a store that has most members is served as the truth | fixed |
| [3030](3030-nobody-trims-a-store-after-seven-views.md) | After seven views nobody trims a store, and the disks fill | fixed |
| [3031](3031-overwrites-of-spread-data-fill-the-disks.md) | Overwrites of spread data fill disks of the advised size | fixed |
| [3032](3032-a-rewritten-log-cannot-be-trimmed-in-steps.md) | After an upgrade, overwrites fill the disks | fixed |
| [3033](3033-a-watched-queue-fills-the-disks.md) | Workers that pop and push fill the disks while the feed is on | fixed |
| [3034](3034-kept-changes-keep-an-empty-cluster-full.md) | Kept changes leave a cluster with no keys full | fixed |
| [3035](3035-full-disks-take-data-during-a-rebuild.md) | While a shard is rebuilt, full disks take new data | fixed |
| [3036](3036-restart-spreads-data-that-does-not-fit.md) | A restart spreads data over fewer homes than it had | fixed |
| [3037](3037-lost-preferred-node-overfills-the-others.md) | When a preferred node stops, the others are filled past the ceiling | fixed |
| [3038](3038-change-of-members-overfills-a-node.md) | A change of members fills one node past the ceiling | fixed |
| [3039](3039-spread-home-keeps-gigabytes-of-old-values.md) | A home of spread data keeps over a gigabyte of old values | fixed |
| [3040](3040-late-mark-and-an-old-directory-pass-for-two-histories.md) | A late mark and one old directory pass for two histories | fixed |
| [3050](3050-pages-skip-rows-or-never-end.md) | Pages of a query skip rows, or never end | fixed |
| [3051](3051-times-sort-as-text-in-rust.md) | In Rust, times beside `OtherFields`, and local times, sort as text | fixed |
| [3052](3052-times-sort-as-text-in-pydantic-models.md) | Times sort as text in some Pydantic models | fixed |
| [3053](3053-unique-index-takes-duplicates-before-it-is-ready.md) | A unique index takes duplicates after its builder has died | fixed |
| [3054](3054-table-keeps-an-older-type.md) | A table keeps the older program's type after `build_indexes` | fixed |
| [3055](3055-build-passes-over-optional.md) | `build_indexes` passes over a change of `optional` | fixed |
| [3056](3056-bound-with-nanoseconds-is-hours-off.md) | A range is hours off if its bound has nanoseconds | fixed |
| [3057](3057-last-date-sorts-first.md) | `NaiveDate::MAX` sorts before every date | fixed |
| [3058](3058-round-wide-integer-matches-wrong-rows.md) | A round integer of over 64 bits matches the wrong rows | fixed |
| [3059](3059-redis-client-stores-what-its-program-cannot-read.md) | A Redis client stores rows that their program cannot read | fixed |
| [3060](3060-payload-is-parsed-as-json.md) | A stream of bytes parses what a Redis client added | fixed |
| [3061](3061-wrong-clock-restores-another-moment.md) | One node's wrong clock makes `restore --to` give another moment | fixed |
| [3062](3062-aborted-exact-restore-leaves-tokens.md) | After an aborted `--exact`, tokens say "applied" of writes that it has deleted | fixed |
| [3063](3063-prefix-restore-ends-another.md) | The restore of one prefix ends that of another, and clients are served half of it | fixed |
| [3064](3064-positions-recur-in-another-history.md) | After disks are put back, an archive or a reader of the feed joins two histories | fixed |
| [3065](3065-pipeline-hides-transactions-from-the-feed.md) | Pipelined transactions vanish from the feed | fixed |
| [3066](3066-mirror-trims-the-wrong-entries.md) | The SQLite mirror keeps trimmed entries, and deletes live ones | fixed |
| [3067](3067-feed-drops-a-repeated-field.md) | The feed drops a value of an entry that names a field twice | fixed |
| [3068](3068-expired-collection-is-never-deleted.md) | An expired collection is never `deleted` if one of its kind takes its place | fixed |
| [3069](3069-busy-node-left-out-of-pubsub.md) | `PUBSUB` says that a busy node's subscribers do not exist | fixed |
| [3070](3070-write-runs-after-an-unnoticed-close.md) | A Redis write runs though its client's close had reached the node | fixed |
| [3071](3071-abandoned-keys-script-runs-later.md) | A script with `KEYS` runs seconds after its client has hung up | fixed |
| [3072](3072-an-export-has-a-later-definition.md) | An export has a table's rows from one state, and its definition from a later one | fixed |
| [3073](3073-a-decimal-is-a-thousand-times-too-small.md) | With semicolons, a `Decimal` of `1.250` is stored as 1.25 | fixed |
| [3074](3074-plain-keys-take-the-first-keys-type.md) | Plain keys in CSV are read by the first key's type | fixed |
| [3075](3075-csv-with-no-type-changes-values.md) | With no type, CSV turns `7.10` into 7.1, and one key into two rows | fixed |
| [3076](3076-a-title-is-taken-for-the-header.md) | A title, or a heading with a comma, misleads the reader of CSV | fixed |
| [3077](3077-ordinary-files-are-refused.md) | Ordinary files of Excel and pandas are refused, and one with spaces is misread | fixed |
| [3078](3078-an-import-skips-its-checks-of-types.md) | An import skips its checks of types | fixed |
| [3079](3079-get-prints-another-row.md) | `harbor get` prints another key's row | fixed |
| [3080](3080-an-overwrite-spoils-a-groups-lag.md) | `--overwrite` spoils a group's lag | fixed |
| [3081](3081-status-counts-one-store-as-two.md) | `status` counts one store as two | fixed |
| [3100](3100-readers-that-catch-up-freeze-the-hub.md) | Readers of the feed that catch up freeze hub after hub | fixed |
| [3101](3101-snapshot-of-a-set-ends-nodes.md) | `harbor changes --snapshot` of a 25 MiB set ends nodes | fixed |
| [3102](3102-changes-stops-other-connections.md) | `CHANGES` for a large commit stops a node's other clients | fixed |
| [3103](3103-read-only-pubsub-wipes-the-feed.md) | A read-only user's `PUBSUB` publishes, and so wipes the feed | fixed |
| [3104](3104-pubsub-channels-freezes-the-port.md) | One `PUBSUB CHANNELS` stops every node's Redis port, or takes gigabytes | fixed |
| [3105](3105-xread-swells-a-node.md) | One `XREAD` of a read-only user takes gigabytes | fixed |
| [3106](3106-blocked-xread-holds-writers-up.md) | A read-only user's blocked `XREAD` makes every write to its stream wait | fixed |
| [3107](3107-blocked-xreads-swell-the-hub.md) | A read-only user's blocked `XREAD`s take gigabytes at the hub | fixed |
| [3108](3108-one-message-to-many-patterns.md) | One message to many patterns stops a node's Redis port for 20 s | fixed |
| [3109](3109-xack-with-a-long-group.md) | One `XACK` of 1.4 MB takes gigabytes | fixed |
| [3110](3110-a-csv-export-has-formulas.md) | Users' text in a CSV export can be a formula | fixed |
| [3111](3111-an-export-is-open-to-all.md) | A new export is open to all local users | fixed |
| [3112](3112-an-import-prints-escape-sequences.md) | `import` prints a file's escape sequences to the terminal | fixed |
| [3113](3113-reserved-names-reach-the-libraries.md) | A read-only subscriber hears Harbor's own messages, and `get` reaches another database | fixed |
| [3114](3114-huge-prefix-hangs-a-guest.md) | A guest's scan with a huge prefix is never answered | fixed |
| [3115](3115-python-aborts-at-exit-in-a-load.md) | Python aborts at exit if a daemon thread is in `load` | fixed |
| [3130](3130-undeclared-body-starves.md) | An undeclared body does not begin while others keep coming | fixed |
| [3131](3131-standstill-waits-for-a-snapshot.md) | While all snapshots are in use, one standstill stops every write | open |
| [3132](3132-end-of-a-flush-waits-for-a-slow-body.md) | The end of a flush stops all writers behind the slowest transaction | open |
| [3133](3133-held-up-wait-for-the-sentrys-keys.md) | After a hold-up, a node's transactions wait for the keys of one of them | open |
| [3134](3134-reader-of-a-cache-waits-for-a-flush.md) | A reader of expiring keys waits out another database's flush | open |
| [3135](3135-planned-view-costs-a-run.md) | A planned change of view runs a declared body again | open |
| [3136](3136-watch-loop-with-a-keys-script.md) | A `WATCH` loop with a script that calls `KEYS` loses for ever | open |
| [3137](3137-large-read-is-refused.md) | A large read fails with `TooLarge`, though it has lost few snapshots or none | open |
| [3138](3138-claim-behind-trimmed-entries.md) | A claim never gets past many trimmed entries | fixed |
| [3139](3139-keys-scripts-refused-one-by-one.md) | A cut-off node refuses `KEYS` scripts one by one, 8 s apart | fixed |
| [3140](3140-cut-off-node-holds-a-flush.md) | A node that is cut off holds a flush for a minute | open |
| [3141](3141-crash-in-the-first-spreading.md) | One crash in the first spreading makes most keys wait for a rebuild | open |
| [3142](3142-ctrl-c-does-not-end-a-load.md) | Ctrl-C does not end a `load` for tens of seconds | fixed |
| [3160](3160-restart-ends-workers.md) | A node's routine restart ends its RQ and Celery workers | fixed |
| [3161](3161-ioredis-subscriber-stays-deaf.md) | After an outage, a stock ioredis subscriber is deaf for good | fixed |
| [3162](3162-guests-reader-fails-with-its-hub.md) | A guest's subscriber or reader of the feed fails when its hub does | fixed |
| [3163](3163-idle-subscriber-closed-for-others.md) | An idle subscriber is closed for messages that nobody listens to | fixed |
| [3164](3164-blocked-subscriber-hears-nothing.md) | A RESP3 subscriber hears nothing while it waits in a pop | fixed |
| [3165](3165-short-patterns-meet-the-limit.md) | 12,400 short patterns meet the limit of 32 MiB | fixed |
| [3166](3166-one-lost-node-fails-a-backup.md) | One lost node makes a backup fail for good, if clients write faster than it fetches patches | fixed |
| [3167](3167-copy-of-a-running-archive.md) | A copy of a running archive cannot be restored | fixed |
| [3168](3168-damaged-changes-spoil-later-backups.md) | Damage in a file of changes spoils the states after later, intact full backups | fixed |
| [3169](3169-restore-of-the-latest-cannot-be-repeated.md) | An interrupted restore of an archive's latest state cannot be run again | fixed |
| [3170](3170-prefix-overwrite-hides-a-mixture.md) | `--overwrite --prefix` does not say that it has left a mixture | fixed |
| [3171](3171-small-removal-is-a-gap-for-all.md) | An `LREM` of two items is a gap for every reader of every prefix | fixed |
| [3172](3172-spread-feed-drops-changes-early.md) | With spread data the feed drops changes long before `--keep-mb` | open |
| [3173](3173-feed-cannot-type-a-redis-entry.md) | The feed cannot read by type an entry that a Redis client added | fixed |
| [3174](3174-prefix-snapshot-in-a-slow-loop.md) | Python's `snapshot_of` is lost in a slow loop | open |
| [3175](3175-an-overwrite-stops-half-done.md) | `import --overwrite` stops half done, at every run | fixed |
| [3176](3176-an-export-with-a-wide-bound-is-refused.md) | An export with a wide bound cannot be imported | fixed |
| [3177](3177-json-set-stores-what-json-get-refuses.md) | `JSON.SET` stores what `JSON.GET` then refuses | fixed |
| [3178](3178-full-cluster-refuses-a-capped-xadd.md) | A full cluster refuses an `XADD` that trims | fixed |
| [3179](3179-xautoclaim-reads-busy-entries.md) | `XAUTOCLAIM` meets the size limit for entries that it leaves | fixed |
| [3180](3180-two-patterns-list-every-database.md) | A script with two `KEYS` patterns fails for another database's keys | open |
| [3181](3181-largest-value-in-a-flush.md) | During a flush, a value of the largest size is refused | open |
| [3182](3182-forked-child-keeps-a-stores-locks.md) | A forked child keeps its parent's locks on a store | open |
| [3183](3183-hub-expels-a-guest-that-scans.md) | A hub expels a sound guest that scans as a view ends | fixed |
| [3184](3184-nineteen-nodes-take-what-sixteen-do.md) | Nineteen nodes take no more data than sixteen | open |
| [3200](3200-backlog-loses-its-deadlines.md) | After a change of view, an overloaded cluster commits nothing for one deadline | fixed |
| [3201](3201-large-tls-cluster-starts-slowly.md) | Under TLS a large cluster takes minutes to start | open |
| [3202](3202-rolling-restart-on-noisy-machines.md) | On twelve noisy machines a rolling restart gave up 29% of its load | open |
| [4000](4000-empty-epochs-fill-disks-that-cannot-be-trimmed.md) | Scans and small writes fill the disks while the log cannot be trimmed | fixed |
| [4001](4001-members-in-a-store-do-not-see-it-fill.md) | Members in a store do not see their disk fill | fixed |
| [4002](4002-a-full-disk-stops-its-node.md) | A node whose disk fills stops, and stops again at each start | fixed |
| [4003](4003-short-disks-can-still-run-out.md) | A cluster on short disks can still use up its room, and then waits | open |
| [4004](4004-a-restarted-full-node-keeps-its-dead-log.md) | A full node that is restarted never frees its dead log | fixed |
| [4005](4005-an-upgrade-on-a-full-disk-stops-the-node.md) | An upgrade from format 31 on a full disk stops the node | fixed |
| [4006](4006-one-full-disk-fills-the-others.md) | One full disk fills the others, and stops the cluster | fixed |
| [4007](4007-what-held-room-does-not-cover.md) | A full disk can still stop a node that copies on write, or hold writes up | open |
| [4020](4020-member-is-up-before-its-marks-say-so.md) | A mended member is `up` before its marks say so | fixed |
| [4021](4021-stopping-node-counts-as-up.md) | A node that is stopping counts as `up` | fixed |
| [4022](4022-scrub-misses-the-label-of-a-member-in-a-store.md) | The scrub misses the label of a member in a store | fixed |
| [4023](4023-survivors-make-a-sound-cluster-refuse.md) | Members that run on make a sound cluster refuse its cold start | fixed |
| [4024](4024-data-spreads-onto-the-only-preferred-node.md) | A restart of the only preferred node spreads all data onto it | fixed |
| [4025](4025-late-mark-before-the-next-keepers-first.md) | A late mark can still pass for another history | open |
| [4026](4026-status-is-late-for-a-poured-copy.md) | `status` is late for a store that is overwritten in place, and for a removal | open |
| [4027](4027-preferred-nodes-never-give-way.md) | Three or more preferred nodes fill up while the others hold nothing | open |
| [4040](4040-a-deep-value-is-exported-and-refused.md) | A value just within JSON's depth is exported, and then refused | fixed |
| [4041](4041-csv-takes-layout-for-data.md) | A CSV file's layout is taken for data | fixed |
| [4042](4042-a-string-under-the-shared-types-stops-exports.md) | A string under `harbor:types` makes every export and import fail | fixed |
| [4043](4043-small-flaws-of-loads-and-exports.md) | Small flaws of loads and exports | open |
| [4050](4050-queues-place-hides-its-items.md) | An import's place in a queue hides items from a later import | fixed |
| [4051](4051-data-row-is-taken-for-the-header.md) | A row of data is taken for a CSV file's header | fixed |
| [4052](4052-overwrite-stores-an-id-twice.md) | An overwrite stores a stream's id twice | fixed |
| [4053](4053-group-passes-over-an-overwrite.md) | A group passes over most of an overwrite | fixed |
| [4054](4054-spoiled-stream-stops-exports.md) | A stream that format 31 spoiled stops exports, and its lost group is both missing and there | fixed |
| [4060](4060-excerpt-of-two-prefixes-is-empty.md) | An excerpt of one prefix and then another is empty, and its exact restore deletes the second | fixed |
| [4061](4061-salvage-cannot-see-earlier-losses.md) | A salvage cannot see an earlier loss, or a lost removal | open |
| [4062](4062-skewed-hub-misdates-an-archives-edges.md) | One hub's wrong clock can misdate the edges of an archive | open |
| [4063](4063-reader-within-carried-epochs.md) | A reader may miss that disks were put back, within a recovery's epochs | open |
| [4064](4064-fast-clock-spoils-later-times.md) | One commit by a fast clock makes `restore --to` every later time give an old state | fixed |
| [4065](4065-follower-killed-between-renames.md) | A follower that is killed between two renames leaves an archive that is called damaged | fixed |
| [4066](4066-new-full-backup-changes-a-states-id.md) | A restore from an archive cannot be run again once a new full backup has come | fixed |
| [4067](4067-position-between-restarts-is-refused.md) | A position between two restarts is refused as one of another history | fixed |
| [4068](4068-undone-position-restores-another-state.md) | A position that was undone restores another state | fixed |
| [4069](4069-stored-position-cannot-be-read.md) | A position that a Rust program stored through serde cannot be read after the upgrade | fixed |
| [4080](4080-tryagain-ends-workers.md) | `TRYAGAIN` can end an RQ or Celery worker | open |
| [4081](4081-stop-resets-a-closing-connection.md) | A stop cuts off popped items if a blocking pop waits behind them | fixed |
| [4082](4082-stop-drops-a-subscribers-replies.md) | A stop drops the replies of a connection that has a subscription | fixed |
| [4083](4083-write-behind-a-slow-unsubscribe.md) | A write behind a slow `UNSUBSCRIBE` runs after its client gave up | fixed |
| [4100](4100-remove-all-leaves-entries.md) | `remove_all` leaves removed rows in the indexes | fixed |
| [4101](4101-index-built-across-a-rename-lacks-rows.md) | An index that is built across a `RENAME` lacks rows | fixed |
| [4102](4102-failed-body-leaks-an-expired-collection.md) | A body that is too large leaks a collection that it found expired | fixed |
| [4110](4110-standstill-outlives-its-asker.md) | A standstill outlives the process or the view that it began in | fixed |
| [4111](4111-missed-deadlines-keep-their-places.md) | In a rebuild, calls that have missed their deadlines keep their places | fixed |
| [4112](4112-new-guest-waits-for-the-markers-shard.md) | A new guest can use no key while the marker's shard is rebuilt | open |
| [4113](4113-reservations-pass-a-rebuild.md) | In a rebuild, an undeclared body keeps sound keys locked | fixed |
| [4114](4114-long-rebuild-makes-all-unready.md) | Eight seconds into a rebuild, every node says that it is not ready | fixed |
| [4115](4115-standstill-waits-for-a-rebuild.md) | In a rebuild, one standstill stops every write until the end | open |
| [4120](4120-a-pair-never-frees-its-stores.md) | A cluster that shrinks to two never frees its stores | fixed |
| [4121](4121-restore-takes-a-backup-that-does-not-fit.md) | A restore takes a backup that is twice the memory limit | fixed |
| [4122](4122-stopped-backup-leaves-every-write-kept.md) | Ctrl-C of a plain backup leaves the cluster keeping every write, and no command ends that | fixed |
| [4123](4123-changes-waits-for-a-frozen-node.md) | One frozen node ends `harbor changes` with a gap | fixed |
| [4124](4124-changes-loses-replaced-members.md) | `harbor changes` does not follow a change of members | fixed |
| [4125](4125-prefix-restore-refuses-work-outside-it.md) | The restore of a prefix refuses some work outside the prefix | open |
| [4126](4126-guests-abort-is-not-refused.md) | A guest's `abort_restore` is not refused, and reports a lost majority | fixed |
| [4130](4130-skipped-default-beside-a-checked-part.md) | A Redis client can store a default that a Rust type skips, beside a part with code of its own | open |
| [4131](4131-page-after-an-older-row-that-is-gone.md) | A page skips rows after an older row that has been removed or rewritten | open |
| [4132](4132-wide-model-hides-its-last-fields.md) | A wide model's last fields sort wrongly, and cannot be written | fixed |
| [4133](4133-validated-field-is-indexed-as-unknown.md) | A field with certain validators sorts wrongly | fixed |
| [4134](4134-killed-rebuild-refuses-rows-for-good.md) | A killed rebuild leaves a hidden index that refuses rows for good | fixed |
| [4135](4135-page-of-an-older-index-ends-early.md) | A page of an index in the order of text ends early | fixed |
| [4136](4136-numbers-of-a-model-are-refused.md) | Some numbers of a model are refused | fixed |
| [4137](4137-redis-client-stores-unhashable-items.md) | A Redis client stores items that its program cannot hash | fixed |
| [4138](4138-none-is-refused-behind-a-serializer.md) | `equal(None)` is refused where a number has a serializer | fixed |
| [4139](4139-respelled-value-is-not-found.md) | A query does not find a value that its field's serializer respells | open |
| [4140](4140-older-programs-undo-a-rebuild.md) | Each `build_indexes` of an older program throws a live rebuild away | open |
| [4150](4150-swapped-watch-is-a-gap.md) | A watch that gives way to a longer or shorter one is a gap | fixed |
| [4151](4151-empty-page-while-commits-wait.md) | A reader gets an empty page though commits wait for it | fixed |
| [4170](4170-tokens-holder-waits-for-a-rebuild.md) | In a rebuild, the priority token's holder keeps its keys and the token | open |
| [4200](4200-popped-item-goes-with-its-connection.md) | A popped item is lost with a connection that breaks before the reply | limit |
| [4201](4201-guest-can-falsify-the-feed.md) | A guest that may write is trusted with more than its keys | open |
| [4202](4202-writer-can-end-views.md) | A Redis user who may only write can end views, and hold all clients up | open |
| [4203](4203-reader-sees-results-and-delays-writers.md) | A read-only guest can read tokens' results, and delay a key's writers | open |
| [4204](4204-one-slow-disk-paces-a-cold-start.md) | One slow disk holds up the cold start of an odd cluster | open |
| [4205](4205-paused-bodies-run-out-of-threads.md) | Rust bodies lose runs, or stop their node, for want of threads | open |
| [4206](4206-short-limits-are-not-kept.md) | Very short time limits and deadlines are kept late | open |
| [4207](4207-majority-cannot-carry-the-rate.md) | After the loss of many machines, the majority gives up much of its load | open |
| [4208](4208-peak-and-failovers-miss-their-targets.md) | The main job's peak, and its failovers, miss their targets | open |
| [4209](4209-listings-wait-for-a-long-flush.md) | With large data, listings wait minutes for a flush, and a failure pauses longer | open |
| [4210](4210-spread-data-commits-slowly.md) | Spread data commits a third more slowly | open |
| [4211](4211-large-writers-wait-by-the-square.md) | Mixed large writers of one key wait by the square of their number | open |
| [4212](4212-stalling-hub-keeps-its-roles-for-long.md) | A hub that keeps standing still takes up to 20 s to hand over | open |
| [4213](4213-early-waiter-gets-unknown.md) | A waiter that is woken early in a stall gets `Unknown` | open |
| [4214](4214-range-by-name-is-still-walked.md) | `ZREMRANGEBYLEX` is still refused on some large sets | open |
| [4215](4215-paused-node-begins-an-abandoned-restore.md) | A paused node may begin a restore whose command has been interrupted | open |
| [4216](4216-short-naps-are-not-charged.md) | A body's short naps are not charged, and a slow turn may fail a `WATCH` loop twice | open |
| [4217](4217-runs-that-failed-with-no-cause-found.md) | Some runs failed, and no cause was found | open |
| [4218](4218-line-printed-as-a-file-opens.md) | A line that is printed as a node opens a file may land in it | open |
