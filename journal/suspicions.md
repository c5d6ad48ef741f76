# Suspicions

The reading that found [the bugs](bugs/README.md) also suspected things that it did not reproduce. Here is a verdict on each.

## Answers
| Suspected | Verdict |
|---|---|
| A pop whose record is lost in a failover commits later, though its client has hung up | Real: [bug 108](bugs/108-pop-commits-after-a-failover.md) |
| A failed `EXEC` keeps up to 4 MiB of keys that nothing counts | Real, by reading. They now count toward the connection's buffers. It has no test |
| A read-only user's failed `EXEC` names keys that others' turns will lock | Real, by reading. Such failures are now remembered apart ([bug 70](bugs/70-watch-loops-lose-for-ever.md)) |
| The arguments of a waiting script, or of a waiting pop, are not charged | By reading, a script's are. A pop's were not, and now are. It has no test |
| A token that is sent again after `Unknown` is told "certainly not applied" | True of that attempt, and no bug. A node that is cut off cannot know of the first, so to say more it would have to answer `Unknown` to every token, and to every missed deadline that has one. Harbor itself never sends anything again after `Unknown`. [The promises](../docs/promises.md) now say to go on until there is a result |
| `TooLarge` comes from objects that only an older run had read | Was real, and went with [bug 30](bugs/30-refusals-from-old-values.md). `a_transaction_is_not_too_large_for_what_only_an_older_run_has_read` now shows that |
| A script on 9,990 undeclared keys is charged for discovering them | Went with [bug 28](bugs/28-time-limits-count-load.md): its stopwatch stands during each step. On three real nodes of a busy machine it commits, in 91 s, and one on 4,000 keys in 9 s |

## Hangs and crashes
| Suspected | Verdict |
|---|---|
| `halt` never returns if callbacks block every thread | Real: [bug 111](bugs/111-halt-behind-blocked-callbacks.md) |
| A Python finalizer that uses a `Tx` switches greenlets under the collector | Real: [bug 109](bugs/109-finalizer-uses-a-tx.md) |
| greenlet calls into Python without the GIL as a thread ends | Real, in a window of a few instructions: [bug 110](bugs/110-thread-ends-without-the-gil.md) |
| Python 3.14 has never been tried | **Not settled.** It was still not at hand |
| A hub drops a turn's last report while it holds a confirmation | Real with unusual timing: [bug 115](bugs/115-hub-drops-the-end-of-a-turn.md) |
| The search for an object's name holds the driver's lock | Real: [bug 112](bugs/112-search-for-names-holds-the-node.md) |
| The disk fuzzer's seed is only moved, and not mended | Mended: the very disk is now a test of [bug 56](bugs/56-disk-fuzzer-never-rests.md) |

## Memory and secrets
| Suspected | Verdict |
|---|---|
| A body that is suspended for a discovery keeps its values, outside any window | The same as [bug 45](bugs/45-runs-keep-their-values.md), and fixed with it |
| Among large values the sweeper is far slower than the manual says | Real: [bug 114](bugs/114-sweeper-crawls-over-large-values.md) |
| The slow log shows tokens | Real: [bug 113](bugs/113-slow-log-shows-tokens.md) |
| The guide to deploying leaves secrets in the checkout | Real: [bug 116](bugs/116-guide-leaves-secrets-in-the-checkout.md) |
| A removed node's disk can still operate the cluster | True, and as promised: whoever has the cluster file is the operator. [The runbook](../docs/runbook.md#adding-removing-and-replacing-nodes) now says to erase it |

## What the simulator's judge could not see
| Then | Now |
|---|---|
| What a waiter reads, at its timeout too | Checked since [bug 99](bugs/99-judge-misses-two-planted-bugs.md). `follow` is the library's, and so is still not simulated |
| Whether a node that is cut off ever gives up | Checked since bug 99, but not in partial partitions |
| Work within a poll | Counted and bounded since [bug 34](bugs/34-wide-transactions-end-views.md) |
| Waiters never met long partitions, stand-ins or a memory limit, and their alarms rang once | Seeds 400 to 499 of each 500 now have waiters among long partitions, stand-ins or hung disks, and some of their alarms ring eight times. CI runs 200 such seeds, besides the old ones. 600 runs that all had waiters found nothing |
| `TooLarge` is never drawn | Still so. Only the stories of `crates/sim/tests/refusals.rs` reach it |
| A node that any fault has touched is excused until the faults stop | Still so. With that excuse taken from slow and long-healed nodes, and from every time limit, 300 runs found nothing |

## The log
| Suspected | Verdict |
|---|---|
| A cold start's scan of the log renews no lease | Real: [bug 104](bugs/104-long-load-outlasts-the-lease.md) |
| A node that is not caught up walks its whole log after each disk operation | Was real, and went with [bug 77](bugs/77-slow-read-never-recovers.md). `the_log_is_walked_again_only_when_the_answer_may_differ` counts the walks |
| A forced start may leave out a survivor that still reads its log, which then drops it | Real, and lost data: [bug 75](bugs/75-loading-node-gets-a-role.md). `a_forced_start_waits_for_a_survivor_that_still_reads_its_log` shows it. A forced start still leaves out one that is silent, as it must |

## Operations
| Suspected | Verdict |
|---|---|
| `/ready` stays 200 while a node drains after a SIGTERM | Real, and mended with [bug 74](bugs/74-status-with-no-majority.md): `a_node_that_is_shutting_down_is_not_ready` |
| A running node with a hung disk blocks a cold start, and cannot be written off | Real, and mended with [bug 76](bugs/76-hung-disk-keeps-its-role.md): `a_cold_start_goes_on_once_a_running_node_whose_disk_hangs_is_written_off` |
| An aborted `restore --overwrite` leaves a live collection neither old nor new | The same as [bug 21](bugs/21-aborted-restore-breaks-collections.md). Its test restores half of a queue over that very queue, gives up, and reads all of it |

## Starvation
| Suspected | Verdict |
|---|---|
| A starved request that has once waited for the token's holder keeps the token from everybody | Was real, and went with bugs [58](bugs/58-parked-request-starves.md) and [61](bugs/61-slow-members-starve-healthy-ones.md). With both fixes out, four bodies that need the token do not commit in 200 s: `a_request_that_has_waited_for_the_token_does_not_keep_it_from_everybody`. The token still waits for a slow member's visit |
| Requests whose deadline has passed keep their place in a slow member's visits | Real, and at hubs and in the ring too: [bug 120](bugs/120-visits-for-those-who-gave-up.md) |
| A member whose link stays slow is starved without bound (F5) | No. Visits go by age, and come however busy the object is. [The random run](starvation.md#the-random-run) keeps members slow for good, and holds them to its bound. They are served slowly: a visit every 3 s, or more often |
| No promise bounds a wait, or the runs that are no retries (F16) | The wait now has [a bound](starvation.md#the-bound), in rounds and not in seconds, since it grows with the load. It holds for a waiter from each waking. How often one is woken in vain has no bound, and that [starves nobody else](bugs/118-waiters-take-every-thread.md) |

## Leads from testing the fixes
Two tests failed once at 85e815a6, on a machine with a load of 100. Both failed again when starved on one core, beside busy loops.

In `scripts_that_together_hold_too_much_memory_wait_and_none_is_refused` a lone node answered `TRYAGAIN`. That was [bug 230](bugs/230-long-turns-make-a-node-give-up.md).

In `three_hundred_watch_loops_on_one_key_stay_within_the_bound` a client timed out after 60 s. That breaks no promise: its `WATCH` stood in line. The 300 loops take turns, so a round lasts a minute once a turn takes 200 ms.
Three of six starved runs failed so. In two, nine nodes and the client had a thirteenth of a core or less. While a `WATCH` waited for a minute, 520 to 710 others committed, which is about two rounds of the 16 that [the bound](starvation.md#the-bound) allows.
In the third only the client was starved, and it took a minute for 160 to 280 commits. Of 253 waits of a minute, 235 were in a loop's first three attempts, which wait for no penalty.

| Suspected | Verdict |
|---|---|
| An uncertain epoch on just k nodes, one of whose reads hang, stalls every recovery | Real: [bug 155](bugs/155-hung-read-stalls-recovery.md) |
| Disks that all take 2.2 s for a write end view after view | Real, and fixed: [bug 156](bugs/156-slow-disks-end-views.md) |
| `EVAL_RO` on a large hash waits for a writer | Real: [bug 157](bugs/157-reader-of-large-collection-waits.md) |
| Long bodies on other nodes exhaust a shutdown's patience | Real: [bug 158](bugs/158-shutdown-gives-up-in-a-queue.md) |
| An overfull list cannot be renamed to a very long key | Real: [bug 159](bugs/159-overfull-collection-cannot-be-renamed.md) |
| A fallback that is called off gives roles back to a node that is still sick | Real, if that node is preferred for roles, but no promise is broken. Commits pause for 4 to 9 s, half as often each time, down to once in nine minutes. On 3 to 16 simulated nodes that refused nothing. Now [a probe comes first](link-progress.md#calls-on-the-data-lane). The search found [bug 241](bugs/241-sick-hub-of-an-old-view.md) |
| A `wipe` fails an `add` | Real: [bug 160](bugs/160-wipe-fails-an-add.md) |
| Large writers of a hot key are overtaken without bound: 210 had a worst wait of 13 to 19 s, where it was 4 s before they waited for the budget with their objects | Not in the simulator, but the wait can be long: see below |

Nine simulated nodes had a budget of 64 KiB each, and clients that wrote 8 or 32 KiB to one key, again and again. The table has the most commits that passed while one transaction waited, and that wait.
Runs four times as long had the same worst case, within an eighth. The tester's own run, on real processes, was not repeated.

| Writers | 70 on one node | 210 on one node | 210 on nine nodes |
|---|---|---|---|
| All declared | 71, in 0.2 s | 211, in 0.5 s | 287, in 0.7 s |
| Half of them revocable | 527, in 1.7 s | 4,516, in 15 s | 761, in 2.3 s |

So a mixture on one node waits by the square of their number. By reading, those that give their objects back get a few shares at a time, and each few then queue behind all the declared writers.

## Leads from testing hung disks
A tester saw these on real processes, while attacking the fixes of bugs 242 to 251.

| Seen | Verdict |
|---|---|
| After a removal from 3 nodes to 2, beside a node that loses large packets, `status` said "Serving" while nothing committed for 50 s | Real: [bug 258](bugs/258-serving-while-nothing-commits.md). It needs no removal |
| The power was cut during a change of membership, beside a member whose syncs took 3 s. Nothing served for the 32 s that were watched | In 36 simulated runs it served after 44 to 50 s. With no change at all it may never serve: [bug 234](bugs/234-disks-that-take-four-seconds.md) |
| `cluster fault stop`, overlapping another and `cluster up`, once did not return in 40 s | Real: [bug 260](bugs/260-stop-waits-for-a-restarted-node.md) |

## Seen while reading
| Suspected | Verdict |
|---|---|
| With `max_k = 1`, a hub's status blames a bare majority for storing every write on every member | Real: [bug 264](bugs/264-status-blames-a-bare-majority.md) |
| A client's socket may take the place of a standard stream that a program closes while it runs | Real: [bug 265](bugs/265-client-becomes-stderr.md) |

## Seen while reading, and left
The history of `top` and of the page may skip or repeat a second, since a poll counts by the wall clock and each node from its own start. It has no test.

A token's stamp is taken as its run ends. So a pause of its node between that and the commit shortens the time for which it is remembered after the commit, though not after it was sent. A tester did not hit that window.

## Leads from the last testers
None of these has a test, and only the last was reproduced.
- By reading, a `remove` from 5 nodes to 3 takes effect a moment before the command says so. The loss of two of those three then stops the cluster, though they are a minority of the five.
- Once, after a power cut during an `add` in a cluster of two releases, `write-off` gave its order to a joiner of the old release until its minute was over. The same command worked on a copy of those disks. `choose_coordinator` does not choose again.
- A forced start from one disk of three lost the last write before a restart of the hub, and kept newer ones. So does 86b2857. `--accept-data-loss` allows that; the cause was not traced.

## From the reading at 36d57543
Only the first was reproduced.
- **A salvage may mix a table of an abandoned branch into a state with no gap.** Real: [bug 390](bugs/390-salvage-takes-a-table-of-a-short-branch.md).
- **A tick can make a short deadline late.** A submission wakes nobody while a tick is promised, whatever its deadline. If the hub stalls, it lies in the inbox for up to three ticks.
  That is some tens of milliseconds on a crowded machine. But `link_interval_ms` sets the tick too, with no useful upper bound, and its description does not say so. Nothing wrong is committed.
- **The stopwatch lets off a body's first long lap, until the driver looks.** That lap counts as 0.2 ms, and the first look comes after 40 ms or more.
  Against the 5 s limit that is nothing. But a `body_limit_ms` of under about 40 may not stop a body that computes for longer than it allows. Scripts are exact, since their guard reads the stopwatch as they begin.

## Lending
| Suspected | Verdict |
|---|---|
| A record with no receipt survives in a free segment, and a restart lists it just before a hub writes over it | Real: [bug 452](bugs/452-lent-segment-holds-a-stray.md). The search for it also found [453](bugs/453-start-lists-the-older-copy.md) |
| The same, in the rest of a segment that the member opened itself | Real: [bug 520](bugs/520-rest-of-a-segment-holds-a-stray.md) |
| ext4 does not flush at every `fdatasync` | **True by reading, without a journal on older kernels.** Their `ext4_fsync_nojournal` returns early if the inode needs no writing. Those that call `generic_buffers_fsync_noflush` always flush. A member's own overwrites would go unflushed too, so it is not lending's alone. It is [bug 521](bugs/521-ext4-without-a-journal-skips-syncs.md) |
