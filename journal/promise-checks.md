# Checks of the promises

After each batch of fixes, one of us who wrote none of them checks [the 92 promises](promises-list.md) from outside. Every node is its own process, on one machine.
Redis, Rust and Python clients record what they send and get back while nodes fail. A run that fails stays in this record.

## At 055d650
**69 promises held, 22 are broken, and 1 was not checked.** Each breach is a [known bug](bugs/README.md); no new one was found.
None of 19 histories, with over 1.5 million acknowledged transactions, had a wrong answer or a lost write. One staged case did: [bug 101](bugs/101-old-disks-with-old-files.md).

*Held* means only that these runs saw no breach, and the table says what they left out. Such histories found none of the worst bugs of `86b2857` either.
Nothing ran on over 60 nodes. This was a release build, and **fixes landed after it**: a part of the check was [repeated](#repeated-at-d2a1601), [twice](#repeated-at-27877ab).

### The runs
The machine has 32 cores, and was busy with other work. The load is that at a run's start and end. Only `harbor-audit` is in this repository; the other checks are throwaway scripts.

**`harbor-audit local`,** on nodes that embed the library. All but the crawl had `--library 4`.

| Nodes, and further flags | Seed | Load | Acknowledged | Longest wait | Verdict |
|---|---|---|--:|--:|---|
| 5; `--queues 3 --collectors 3 --lockers 2 --chasers 2` | 281701 | 45, 49 | 137,185 | 8.6 s | All kept |
| 3 and 4; `--queues 2 --lockers 2` | 281702 | 49, 48 | 271,925 | 8.7 s | All kept |
| 9; `--queues 3 --large 2 --episodes stand-in,lull,rolling,minority,relay,blackout,membership,stand-in,lull,flurry` | 281703 | 48, 97 | 52,766 | 16.1 s | **Failed** its 12 s |
| 24; `--queues 3 --collectors 2` | 281704 | 97, 55 | 136,234 | 8.3 s | All kept |
| 15; `--clients 600 --chasers 8 --episodes crawl,crawl,crawl,crawl,crawl` | 281705 | 55, 55 | 93,750 | 10.4 s | All kept |
| 60; `--episodes minority,flurry,partition,blackout,membership,dead-link` | 281706 | 55, 52 | 61,244 | 8.3 s | All kept |

In the failed run, nothing committed for 10 s during a flurry of six blows, beside large values. Requests on a spared node waited through it, and were answered within about 4 s of its end.
The longest was an undeclared body, with 3 retries. No listed promise bounds that wait. We count it under [bug 73](bugs/73-long-waits-after-a-disturbance.md), and did not try the same run on `86b2857`.
A first start of all six ended before any load, since we had copied `library_node` away from its `harbor`.

**`harbor-audit remote`, under the faults behind the known bugs.** In the first seven, a script added rude clients, and checked their record too. They hang up in a block or behind a pop, send tokens again to other nodes,
run long scripts, and arrive ten times a second. *Wide* adds transactions of 9,000 keys, and of 12 MB. Each of the seven ends by destroying f disks.

| Faults | Nodes | Seed | Load | Acknowledged | Verdict |
|---|---|---|---|--:|---|
| Disks that hang, crawl, load slowly or are full; wide | 5 | 11 | 55, 59 | 59,927 | All kept |
| The same, not wide | 3 | 15 | 72, 39 | 215,147 | All kept |
| The same | 9 | 17 | 59, 69 | 96,619 | All kept |
| `add`, `remove` and `backup`, killed or overlapping; emptied founders with old files | From 3 | 12 | 59, 48 | 49,559 | All kept |
| The same; wide | From 4 | 18 | 69, 84 | 23,239 | All kept |
| Clocks that jump, with crashes; wide | 5 | 13 | 48, 63 | 46,298 | All kept |
| Kills, wipes, rewinds, pauses and blackouts; wide | 9 | 16 | 39, 59 | 53,764 | All kept |
| One-way cuts | 7 | 19 | 84, 87 | 39,694 | All kept |
| An upgrade from `86b2857`, and the way back | 5 | 20 | 87, 52 | 154,124 | All kept |

That script can fail. On `86b2857` it found tokens that were applied twice (bug 15), and a second cluster (bug 2).

**Other checks.**

| Check | Load | Verdict |
|---|---|---|
| Rust members: `confirm`, snapshots and procedures; seed 21 | 55, 60 | Passed: 46,079 commits, 19 faults |
| Python members; seed 23. Again with hung disks, wrong clocks, and long and wide bodies; seed 24 | 43, 64 | Passed: 10,630 and 16,457 commits |
| Restores that are killed, frozen, aborted or overlap; seed 14 | 63, 72 | Passed |
| Scans under churn and faults; seed 25 | 38, 53 | Passed |
| A token's ten minutes; seed 26 | 55, 59 | Passed |
| Answers against Redis; seed 22 | 45, 43 | Passed |
| Single promises of Redis; the memory limit; emptied disks, a short retention, the lease and slow role holders | 45 to 70 | Passed |
| Single promises of Python | 64, 34 | **Failed:** a declared body of 300 ms ran twice (72). A storm had 3,068 aborts (71), which this script does not judge |
| A holder of 20,000 objects fails; 3,000 `WATCH` loops on one key | 34, 38 | **Failed:** one loop failed twice. It did so at `86b2857` too. We did not trace it |
| A writer beside a slow `WATCH` loop; `close` with the cluster gone | 41, 45 | **Failed:** the writer waited 1.7 s ([the first fix of 70](bugs/70-watch-loops-lose-for-ever.md)) |
| Limits | 52, 44 | **Failed** 5 checks of 64 (97): a token's largest reply, and reading or copying 12 MB of a set or 29 MB of a list of tiny items |
| Security | 60, 62 | **Failed** 2 checks of 26, as `86b2857` does. They want a node *with* users to refuse an open address for its clients, which D72 does not promise |
| A founder's old disk and old file, after growth from 1 to 3 | 12, 10 | **Failed:** it gave a taken berth away (101), and stopped once it heard the others |

While we wrote the scripts, we tried them on test builds of `c2da518` and `0b5a2ea`. There the check of security failed in the same way, and once for a wrong working directory; that of limits met the token's reply, and then our time limit. The rest passed.

**The first reproductions.** 77 of bugs 1 to 100 have a script, and all were run. **Nine still showed: 49, 65, 69, 70, 71, 72, 88, 90 and 96.** Of those, 71 and 88 were then marked as fixed.
Scripts of nine other bugs at first could not start their nodes, which now need `harbor found`. With that step they show nothing. The reproductions in Rust were not run.

### The verdicts
*Not seen here* means that an open bug breaks the promise, and that only its own test shows it.

| Id | Verdict | Evidence |
|---|---|---|
| B1 | **Broken** | Bug 101: what the old disk acknowledges is lost. Otherwise held in 19 histories, of which 7 end with f disks destroyed |
| B2 | **Broken** | Bug 101. Otherwise held in 19 histories |
| B3 | **Broken** | Bug 101. Otherwise held in 19 histories |
| B4 | **Broken** | Bug 101. Otherwise held, under partitions, lost majorities and 7 one-way or single-link cuts |
| B5 | **Broken** | Bugs 70, 88; and 52, not seen here. Otherwise held in 19 histories |
| B6 | **Broken** | Bug 71, mended since. Declared bodies had no abort. 3,000 `WATCH` loops had 3,000 |
| B7 | Not checked |  |
| B8 | Held | 3 of 3, with 24,000 to 39,857 objects. All were taken within 0.6 s |
| B9 | **Broken** | Bug 101. Otherwise held in 19 histories |
| B10 | **Broken** | Bugs 90, 101. Emptied founders with old files answered nothing, 9 times of 9 |
| D1 | Held | Disks wiped, rewound and corrupted, in the histories |
| D2 | Held | Only the 2 power cuts of bug 11's reproduction. They drop the page cache, and model no disk cache |
| D3 | Held | 5 episodes of one minority after another, and bug 5's reproduction |
| D4 | Held | 2 episodes |
| D5 | **Broken** | Bug 88: with one of three dead and one restarted, service does not resume by itself. Held in 20 episodes of blackout |
| D6 | Held | In the audit's blackouts. Too many were refused once |
| D7 | Held | 4 episodes, and 3 single checks. Two of those emptied every disk |
| D8 | Held | Corrupted disks in the histories, and the reproductions of 12 and 91. No scrub under load |
| D9 | Held | 5 episodes in which writes failed with `ENOSPC`. No disk was really filled |
| D10 | **Broken** | Bug 101. Otherwise held in 19 histories |
| D11 | Held | 14 episodes; and 9 `add`s and 4 `remove`s, killed at a random moment and run again. Some had ended by then |
| D12 | Held | 7 histories end on a bare majority. A rebuild was not aimed at |
| D13 | Held | 1 check |
| D14 | Held | 14 checks |
| D15 | Held | 10 halts and 2 closes, one with the rest of the cluster gone |
| D16 | Held | 16 histories. Transactions of 9,000 keys, and of 12 MB, were whole |
| D17 | Held | Python bodies that summed a map, or compared 1,500 keys |
| D18 | Held | The histories, and 1 check beside a writer. "Delays none" not checked |
| D19 | Held | 8,623 confirmed reads under 19 faults |
| D20 | **Broken**, not seen here | Bug 102. Held in the histories |
| D21 | Held | Over 1,900 refusals |
| D22 | Held | Over 6,000 requests in doubt, and blocks whose clients hung up |
| D23 | Held | The histories, with 2 lulls; `KEYS`, `SCAN` and `DBSIZE` on 2 cut-off nodes. The library's `scan` not checked |
| D24 | Held | Clocks that jumped by up to 2 days in a history, and by 11 minutes under Python. Short timeouts not checked |
| D25 | Held | Scripts among 20,000 commands, against Redis |
| D26 | Held | Pipelines among those, and one of 25,000 keys. Not under faults |
| D27 | Held | 20,000 random commands in RESP2, and bug 26's reproduction |
| D28 | Held | The histories' lockers, 16 cases with wrong clocks, and bug 18's reproductions |
| D29 | Held | 2 cases, and bug 17's reproduction |
| D30 | Held | The histories, with wrong clocks too. 3,400 replays over 592 s and 38 faults; 2,936 with a retention of 12 s while clocks jumped |
| D31 | Held | 4 checks |
| D32 | Held | Through Redis: no key came back in 7 histories, and 5,000 were reclaimed unseen. The library's `scan` (22) not checked |
| D33 | Held | 54 `KEYS` under 17 faults. The library's `scan` not checked |
| D34 | Held | 84 walks of `SCAN`, and 599 of `HSCAN`, `SSCAN` and `ZSCAN`. The library's `scan` (22) not checked |
| D35 | Held | 54 `KEYS`, and 701 snapshots. `SnapshotLost` never came |
| D36 | Held | 8 flushes under faults. None was interrupted |
| D37 | **Broken** | Bug 96. Otherwise held: 24,988 calls, and each key was whole after an aborted restore |
| D38 | Held | 3 checks, two with a wrong clock; and bug 21's reproductions |
| D39 | Held | With wrong clocks, and through a backup |
| D40 | Held | 3 checks, and 13 histories that share keys |
| D41 | **Broken**, not seen here | Bugs 25, 102. Held for 5 wrong types in Python, and in bug 13's reproduction |
| D42 | Held | 30,602 calls under 19 faults; in other histories hubs ran over 1,700. One that hangs or ends its process (39) not checked |
| D43 | Held | For bodies. Callbacks not checked |
| D44 | **Broken** | Bug 72. The bound of 8 held |
| D45 | **Broken**, not seen here | Bug 52, for clients that read no reply until they have sent all. Its first reproduction no longer shows |
| D46 | Held | No spared node refused, beside hung and slow disks too. A node with one dead link may (F6) |
| D47 | Held | 8.0 and 8.1 s where it was timed |
| D48 | Held | Over 5,000 missed, none early or applied. 2 that were timed were 0.07 s late at most |
| D49 | **Broken** | Bugs 69, 70. Otherwise 4 failures at most. One of 3,000 loops on one key failed twice, perhaps because its client was late |
| D50 | **Broken** | By the first fix of 70, undone since: a writer waited 1.7 s. Keeping one's place not checked |
| D51 | Held | 1 check of a body, and the reproductions of 27, 28 and 44. The two milliseconds not checked |
| D52 | Held | 3 of 3, within 1.3 s |
| D53 | Held | One pause of 3.0 s, and roles spread again |
| D54 | Held | 1 rolling restart of 5 nodes, and an upgrade |
| D55 | **Broken** | Bug 65, mended since. Otherwise held: over 70,000 pops |
| D56 | Held | Those pops, clients that hung up behind a pop, and bug 14's reproductions |
| D57 | Held | Those pops, and 9,980 cancels |
| D58 | **Broken** | Bug 65, mended since. Held on nodes that are isolated, or stop |
| D59 | Held | 20 items ran 20 of 10,000 waiters. Messages not counted |
| D60 | Held | 2 Python histories |
| D61 | Held | 4 backups under load were restored and read, for three keys each. 1 check of tokens |
| D62 | Held | 9 episodes of three backups to one file, with one killed and nodes failing |
| D63 | Held | Only the refusal of a cluster with keys. Damaged and oversized files not checked |
| D64 | Held | 9 restores that were killed, frozen, overlapped, aborted or met a fault. None of 3,275 reads saw a part |
| D65 | Held | 1 run beside the real `86b2857`, with 31 restarts and other faults |
| D66 | **Broken** | Bug 97: a token's reply of 1 MiB less 65 bytes is refused. The four limits of its first reproduction held |
| D67 | **Broken** | Bug 97, for items of 10 and 20 bytes. Held for 100 |
| D68 | **Broken** | Bugs 49; and 52, not seen here. 9 other checks held. The limit on connections not checked |
| D69 | Held | 23 checks, and bug 93's reproductions |
| D70 | Held | 20,000 at once |
| D71 | Held | 924 writes by a viewer or a stranger, and other checks |
| D72 | Held | 4 checks |
| D73 | Held | For clients. A node does not come up with another's certificate; a forged peer not checked |
| D74 | Held | 17 requests |
| D75 | Held | 10 scripts, and bug 44's reproduction |
| D76 | Held | 2 checks, and the reproductions of 33, 51 and 54 |
| D77 | Held | Faults, reserved keys and files' modes |
| D78 | Held | 1.6 s at most, in 1,266 calls under faults |
| D79 | Held | On hung disks and cut-off nodes, and the reproductions of 55 and 74 |
| D80 | Held | For a killed `bench`. A failed verification not checked |
| D81 | Held | 2 histories, 27,087 commits, 20 faults. Bug 72 shows there too |
| D82 | Held | For `fork`, a cancel and `close`, and the reproductions of 19, 32 and 50 |

## Repeated at d2a1601
This was a test build, at a load of 17 to 60, with the same seeds. **All passed:**
- the audits of 5 and 9 nodes above, where the longest wait on 9 was 5.9 s. That does not clear the failed run, whose machine was twice as busy;
- the runs of seeds 11 to 15, 20, 22 and 24, and most single promises of Redis;
- the scripts of bugs 1 to 8, 11, 12, 14, 15, 17, 18, 21, 26 and 29.

Bug 71 no longer shows, so B6 holds there: 1,742 to 1,873 aborts in three storms from one node. Three storms that were spread over 15 or 24 nodes each had 2,999, which leaves no margin.
D50 holds on a test build of `4e673f3`: the writer waited 0.24 s.

## Repeated at 27877ab
Again a test build, at a load of 11 to 33. **The same runs all passed,** but for that of Python members, which was not run. So did the check of D50.
Bug 65's reproduction no longer shows: the pop got its item after 7 s. So D55 and D58 hold there.

That leaves **18 promises broken:** B1 to B5, B9, B10, D5, D10, D20, D37, D41, D44, D45, D49, and D66 to D68. Their bugs are 25, 49, 52, 69, 70, 72, 88, 90, 96, 97, 101 and 102.

## Repeated at bc54ff3
A release build, with its wheel, at a load of 4 to 44. Only tests and documents have changed since. **The runs of the first repeat all passed,** Python members included. The two storms and the checks of D50 and bug 65 were not run again.
So did 4,700 fresh seeds of the simulator, from 777000000 on, across its six kinds of random run. Bug 106 was filed afterwards, under D41.

## The audit's new parts, against 86b2857
The faults and requests of the throwaway scripts above are now [in the audit](audit.md#the-hard-episodes-and-rude-clients). To see that they can fail, we ran them against a release build of `86b2857`, at a load of 31 to 113.
All had `--clients 8`, but for the wide ones, which had 4. A *draft* is an episode as we first wrote it.

| Episodes, and further flags | Nodes | Seed | Verdict |
|---|--:|--:|---|
| `backups` three times | 3 | 392821 | **Failed** in the first: the file "goes on past its end" |
| `restores` twice | 3 | 392821 | **Failed:** a cycle through the restore |
| `old-files` | 3 | 392821 | **Failed:** lost writes, forked keys, answers from a minority, and no recovery |
| `interrupted-change` twice | 3 | 392821 | All kept |
| `wrong-clocks`; `--repeaters 2` | 5 | 392823 | **Failed:** applied twice, and the balances were wrong |
| `minority`; `--quitters 2` | 3 | 392824 | **Failed:** a connection stayed open for 120 s |
| A draft of `hung-disks`, twice | 5 | 392822 | All kept, though nothing committed for 15 s. Its two stages struck a majority between them, which excused every refusal. So we split it |
| `hung-disks,stalling-disks` | 5 | 392822 | **Failed:** spared nodes refused, and were in doubt |
| Drafts of `long-load`, in three runs | 5, 3, 3 | 392822, 392825 | All kept. No view began while the node loaded |
| `long-load` three times | 5 | 392828 | **Failed:** spared nodes refused, and were in doubt |
| `slow-start`; `--large 1` | 3 | 392827 | All kept. It came before any large write |
| `minority,slow-start`; `--large 1` | 3 | 392827 | **Failed:** no commit in 120 s |
| `slow-disks`; `--wide 24` | 3 | 392826 | **Failed** its 12 s, by 1.4 s. Overload may do that to any build |
| `wrong-clocks`; `--wide 100 --answer-within-s 120` | 3 | 392829 | **Failed:** we ended it after 250 s, before its first episode |
| `all-disks-hung,slow-disks,full-disks,stalling-disks`, `interrupted-change` twice; `--long 2 --arrivals 100` | 5 | 392830 | All kept |

## At 9c169ae
**72 promises held, and 20 are broken.** One breach was new, and is small: [bug 132](bugs/132-overlapping-adds-copy-one-disk.md). The others are known bugs.
None of 21 histories, with over 1.1 million acknowledged transactions, had a wrong answer or a lost write. The staged case of bug 101 still has.

All seeds were fresh. This was a release build, but for the Python package, the Rust members and the three runs marked †, which were test builds of the same code. The load was 31 to 111, on 32 cores.

### The runs
**`harbor-audit local`.** *Rude* is `--clients 8 --queues 2 --wide 1 --long 1 --quitters 2 --repeaters 2 --arrivals 30`.

| Nodes, and further flags | Seed | Acknowledged | Longest wait | Verdict |
|---|---|--:|--:|---|
| 5; `--library 4 --queues 3 --collectors 3 --lockers 2 --chasers 2` | 392801 | 142,659 | 8.5 s | All kept |
| The same again, to see that the new audit draws the same episodes and harms. It does | 392801 | 98,856 | 19.1 s | **Failed** its 12 s |
| 9; `--library 4 --queues 3 --large 2`, and the episodes of seed 281703 | 392803 | 77,256 | 4.0 s | All kept |
| 3; rude; drafts of the operators' four episodes | 392811 | 12,732 | 8.1 s | **Failed,** by a fault of the draft |
| 5; rude; drafts of six episodes of disks and clocks | 392812 | 50,553 | 2.6 s | All kept |
| 3; rude; `--hard` | 392813 | 89,003 | 4.7 s | All kept |
| 4 †; rude; `--hard --library 2` | 392814 | 51,903 | 4.4 s | All kept |
| 5 †; the same | 392815 | 60,875 | 4.6 s | All kept |
| 9 †; the same | 392819 | 25,004 | 9.0 s | All kept |
| 3; `--clients 4 --wide 100 --answer-within-s 120 --episodes wrong-clocks` | 392829 | 1,115 | 25.4 s | All kept |
| 5; rude; `--collectors 2 --lockers 1 --large 1`, and 20 episodes, old and hard | 392835 | 124,709 | 9.2 s | All kept |
| 3 and 4; changes, backups and restores, over and over | 392836 | 42,347 | 0.7 s | **Both failed:** bug 132. So neither had a census |

The wait of 19.1 s, at a load near 90, was a listing of all keys. It spanned a cold start of 9 s, and such listings took 3 to 8 s anyway. No other request waited over 12 s.
No listed promise bounds it: it is [finding 28](audit.md#not-fixed-when-last-measured). In the draft, a killed `remove` was not run again, since `status` no longer listed its nodes. They ran on, and refused their clients, as they should.

**Throwaway scripts.** Those of the first four rows ran beside `harbor-audit remote`.

| Check | Seed | Verdict |
|---|---|---|
| Five kinds of trouble *at once* on 5 nodes: bad disks and clocks, crashes, cuts, changes of members, and backups; 106 in all | 141 | Passed |
| Bad disks, with `status` timed; 5 nodes | 111 | Passed |
| An upgrade from `86b2857`, and the way back; one-way cuts on 7 nodes | 120, 119 | Passed |
| Short timeouts; a scrub under load; rebuilds; disks that are really full | 130 | Passed |
| Rust members; Python members, twice | 121, 123, 124 | Passed |
| The library's `scan`, callbacks, and a procedure that hangs; pipelines under faults; interrupted flushes; damaged backups; a forged peer; hops; and five single promises | 130 | Passed |
| Restores; scans; a token's ten minutes; answers against Redis | 114, 125, 126, 122 | Passed |
| Single promises of Redis; the memory limit; emptied disks, the lease and slow role holders | | Passed |
| Single promises of Python | | **Failed:** declared bodies of 300 ms and 1 s ran twice (72) |
| A holder of 20,000 objects fails; 3,000 `WATCH` loops on one key | | **Failed:** one loop failed twice |
| Those loops alone, three times, with the client's own stalls recorded | | **Failed** each time: 3 to 5 loops failed more than once, one of them 12 times. The client had stalled for over 0.7 s in the second attempt of each, so we count them under bug 70 |
| Limits | | **Failed** the same 5 checks of 64 as before (97) |
| Security | | **Failed** the same 2 checks as before, which ask more than D72 promises |
| A founder's old disk and old file | | **Failed** (101) |

Four of the new scripts at first failed by our own mistakes, and were run again once those were mended. One expected the wrong error from a callback, one read a metric that does not exist, and two started a node that still ran.

**The first reproductions.** All that are scripts were run. **Seven bugs still showed: 49, 69, 70, 72, 88, 90 and 96.** That of bug 81 at first ran out of time, since a variable of ours had raised its limit; without that it shows nothing.
The reproductions in Rust were not run.

### The verdicts
| Id | Verdict | Evidence |
|---|---|---|
| B1 | **Broken** | Bug 101. Otherwise held in the histories, of which one ends with f disks destroyed for good |
| B2 | **Broken** | Bug 101. Otherwise held in the histories |
| B3 | **Broken** | Bug 101. Otherwise held in the histories |
| B4 | **Broken** | Bug 101. Otherwise held in the histories, with partitions and 6 one-way or single-link cuts |
| B5 | **Broken** | Bugs 70, 88; and 52, not seen here. Otherwise held in the histories |
| B6 | **Broken** | Bug 70: 3,000 `WATCH` loops had 3,000 to 3,015 aborts, where their client stalled. Declared bodies had none, and undeclared ones 2,079 |
| B7 | Held | 1.09, 1.57, 1.74 and 1.82 hops a move on 9, 24, 60 and 150 nodes, and 48 to 57 messages a commit. The main job, at a hundredth of its rate. Not checked at 600 |
| B8 | Held | 3 of 3, with 24,000 to 39,857 objects. All were taken within 0.9 s |
| B9 | **Broken** | Bug 101. Otherwise held in the histories |
| B10 | **Broken** | Bugs 90, 101. Old members with old files or old disks answered nothing, 18 times of 18 |
| D1 | Held | Disks wiped, rewound and corrupted, in the histories |
| D2 | Held | Only bug 11's reproduction, and all disks hanging before all nodes died. Neither models a disk's cache |
| D3 | Held | One minority after another, in the histories; and bug 5's reproduction |
| D4 | Held | 3 episodes |
| D5 | **Broken** | Bug 88. Held in every blackout, also on slow disks |
| D6 | Held | In the blackouts. Too many were refused once |
| D7 | Held | 3 episodes, and 3 single checks |
| D8 | Held | 3 scrubs under load found the damage on 2 disks of 5. Each time 2 other disks then went |
| D9 | Held | File systems that were really full, on one node and on all three; and failed writes in the histories |
| D10 | **Broken** | Bug 101. Otherwise held in the histories |
| D11 | **Broken** | **Bug 132,** in local clusters only. Otherwise held in over 30 changes, most of them killed or beside other faults |
| D12 | Held | 4 rebuilds, after a home and its standby were destroyed |
| D13 | Held | 1 check |
| D14 | Held | 4 refusals, and halts with reopening |
| D15 | Held | Halts and 2 closes, one with the rest of the cluster gone |
| D16 | Held | The histories, with scripts of 9,000 keys and blocks of 15 MB |
| D17 | Held | Over 1,400 Python bodies that summed a map |
| D18 | Held | The histories. Beside 4 readers of 4 s, a writer made 810 commits, and waited 0.09 s at most |
| D19 | Held | 5,450 confirmed reads under 20 faults |
| D20 | **Broken**, not seen here | Bug 102. Held in the histories |
| D21 | Held | Over 30,000 refusals, most of them during restores |
| D22 | Held | Thousands of requests in doubt, and over 20,000 hang-ups |
| D23 | Held | The histories; `KEYS`, `SCAN` and `DBSIZE` on 2 cut-off nodes; the library's `scan` in 10 losses of the majority |
| D24 | Held | Clocks that jumped by up to 2 days; and a history with 40 ms to suspect a node, and turns of 2 ms |
| D25 | Held | Scripts among 20,000 commands, against Redis |
| D26 | Held | Over 680,000 pipelined commands under faults, with 4,210 `TRYAGAIN` and 518 `UNKNOWN` |
| D27 | Held | 20,000 random commands in RESP2 |
| D28 | Held | The lockers, 16 cases with wrong clocks, and 10 watches of up to 590 s |
| D29 | Held | 2 cases, and bug 17's reproduction |
| D30 | Held | The repeaters, with wrong clocks too. 2,750 replays over 590 s and 39 faults; 2,520 with a retention of 12 s |
| D31 | Held | 4 checks |
| D32 | Held | No key came back after the library's `scan` had seen it gone, with clocks 4 s apart. 5,000 were reclaimed unseen |
| D33 | Held | 46 `KEYS`, and over 2,400 pages of the library's `scan` that held a counter |
| D34 | Held | 131 walks of `SCAN`, 760 of its kin, and over 2,400 of the library's `scan` |
| D35 | Held | 46 `KEYS`, and 665 snapshots |
| D36 | Held | 8 flushes under faults; and 3 that were interrupted, which said `UNKNOWN` |
| D37 | **Broken** | Bug 96. Otherwise held: over 42,000 calls, and each key was whole after 2 aborted restores |
| D38 | Held | 3 checks, two with a wrong clock |
| D39 | Held | With wrong clocks, and through a backup |
| D40 | Held | 3 checks, and the histories that share keys |
| D41 | **Broken**, not seen here | Bugs 25, 102, 106. Held for wrong types in Python |
| D42 | Held | 25,258 calls under 20 faults; and over 35,000 of a procedure that hung for good whenever a hub ran it |
| D43 | Held | For bodies, and in 1,127 callbacks |
| D44 | **Broken** | Bug 72. The bound of 8 held |
| D45 | **Broken**, not seen here | Bug 52. Held beside 100 wide clients, and 20,000 transactions at once |
| D46 | Held | No spared node refused, beside hung, slow and loading disks too |
| D47 | Held | 8.0 and 8.1 s where it was timed |
| D48 | Held | Over 2,000 missed, none early or applied. 2 that were timed were 0.07 s late at most |
| D49 | **Broken** | Bugs 69, 70. Otherwise 3 failures at most |
| D50 | Held | A writer waited 0.24 s. A client that kept timing out in `WATCH` committed within 1.6 s, beside 12 loops |
| D51 | Held | 1 check of a body, and the reproductions of 27, 28 and 44. The two milliseconds not checked |
| D52 | Held | 3 of 3, within 1.5 s |
| D53 | Held | One pause of 2.9 s, and roles spread again |
| D54 | Held | 2 rolling restarts, and an upgrade |
| D55 | Held | Over 70,000 pops |
| D56 | Held | Those pops, and thousands whose clients hung up |
| D57 | Held | Those pops, and 9,980 cancels |
| D58 | Held | A stopping node, the histories, and bug 65's reproduction |
| D59 | Held | 20 items ran 20 of 10,000 waiters. A node sent 3 messages of the protocol in 10 s, with 2,000 idle waiters as with none. That count leaves out heartbeats |
| D60 | Held | 2 Python histories |
| D61 | Held | Over 10 backups under load and faults were restored, and read in full. 1 check of tokens |
| D62 | Held | Those, each beside a frozen and a killed one |
| D63 | Held | 60 damaged files, one over the limit, and one into a cluster with keys |
| D64 | Held | Over 25 restores that froze, were killed, overlapped or met a fault. No read saw a part |
| D65 | Held | 1 run beside the real `86b2857`, with 31 restarts and other faults |
| D66 | **Broken** | Bug 97: a token's reply of 1 MiB less 65 bytes is refused |
| D67 | **Broken** | Bug 97, for items of 10 and 20 bytes |
| D68 | **Broken** | Bugs 49; and 52, not seen here. The limit on connections held: 265 with `ulimit -n` 600 |
| D69 | Held | 23 checks |
| D70 | Held | 20,000 at once |
| D71 | Held | 924 writes by a viewer or a stranger, and other checks |
| D72 | Held | 4 checks |
| D73 | Held | For clients. A peer behind a proxy that showed another node's certificate was refused; with its own it joined |
| D74 | Held | 17 requests |
| D75 | Held | 10 scripts, and bug 44's reproduction |
| D76 | Held | 2 checks, and the reproductions of 33, 51 and 54 |
| D77 | Held | Faults, reserved keys and files' modes |
| D78 | Held | 0.17 s at most, in 223 calls beside bad disks |
| D79 | Held | On hung disks and cut-off nodes |
| D80 | Held | A killed `bench`; and one whose objects we deleted, which ended with code 1 |
| D81 | Held | 2 histories, 17,403 commits, 22 faults. Bug 72 shows there too |
| D82 | Held | For `fork`, a cancel and `close`, and the reproductions of 19, 32 and 50 |

## Repeated at 2a4284a
A test build, with the fixes of bugs 72 and 90, at a load of 68 to 109. **All passed:**
- `--hard` with rude clients and the library, on 3 and 5 nodes (seeds 392843 and 392845), and the usual episodes on 5 (392846). The longest wait was 10.4 s;
- five kinds of trouble at once, on 5 to 7 nodes: 482 faults in four runs (142 to 145).

## Repeated at 90a9493
A test build, with the fixes of bugs 52, 69 and 108 to 116 too. The load was 86 to 166. The seeds were 806491 to 806500. No answer was wrong, and **three runs failed.**

| Run | Verdict |
|---|---|
| 5 nodes, `--hard`, rude; 5 nodes, the usual episodes | All kept |
| 3 nodes, `--hard`, rude; seed 806492 | **Failed:** bug 132 again, which ended the run before its census |
| 9 nodes, `--library 4 --queues 3 --large 2`, 8 episodes; seed 806493 | **Failed** its 12 s: 14.3 s, and a pop 14.2 s |
| Five kinds of trouble at once; an upgrade; restores; Python members; answers against Redis; short timeouts, pipelines and rebuilds; single promises of Redis and of Python | Passed |
| The scripts of bugs 1 to 8, 11, 12, 14, 15, 17, 18, 21, 26, 29, 52, 69, 70, 72 and 90 | None shows |
| 3,000 `WATCH` loops on one key | **Failed** as before: 3,002 aborts, where the client stalled (70) |

The late requests were sent as all nine nodes started after a blackout, four of them on damaged disks. A few requests committed 7 s later, and then a view was lost. The late ones all committed. No listed promise bounds that wait, and we count it under bug 73.
That whole run was slow, so we compared test builds of `9c169ae`, `2a4284a` and `90a9493`, side by side, with its clients and a rolling restart. They acknowledged 4,966, 6,079 and 5,033 transactions. So we blame the machine for the slowness, and not a fix.

## Repeated at ce48f41
A test build, with the fixes of bugs 49, 96, 97 and 132, and with [extensions](extensions.md). The load was 56 to 108. No promise was seen broken.
- `--hard` with rude clients, the library and a chaser, on 5 nodes (seed 392851); and five kinds of trouble at once, on 6 (146).
- 9 nodes with `--wide 4 --large 1 --chasers 3`, and five episodes (392852). That load was meant as an overload, and had 60 s for an answer. The longest wait was 17.5 s.
- The runs that showed bug 132 (392836). It showed in none of 28 episodes. The run on 3 nodes kept every promise. That on 4 has no verdict: our own time limit ended it three quarters through.

The check of limits was not run again, so these runs do not say that D37 and D66 to D68 now hold.

## At a2ed5d7
**63 promises held, and 29 are broken.** None of 22 histories, with over 1.1 million acknowledged transactions, had a wrong answer or a lost write.
Staged cases had both: bug 101, and [bug 122](bugs/122-standby-applies-dead-epochs.md), which takes no lost disk. So random faults again missed the worst.

All seeds were fresh. This was a release build with its wheel; the Rust members and the reproductions in Rust were test builds. The load was 25 to 133, on 32 cores. Nothing ran on over 60 nodes. **Fixes landed after it.**

### The runs
**`harbor-audit local`.** *Rude* is as at `9c169ae`. Up to 9 nodes, the library's clients took part.

| Nodes, and further flags | Seeds | Acknowledged | Longest wait | Verdict |
|---|---|--:|--:|---|
| 3, 4, 5 and 5; rude; `--hard` | 596259, 160779, 852601, 147441 | 247,214 | 8.7 s | All kept |
| 3; the same | 859601 | 40,752 | 16.1 s | **Failed** its 12 s |
| 5, twice; the usual episodes, with queues, collectors, lockers and chasers | 319755, 923474 | 237,600 | 9.1 s | All kept |
| 6, rude; 9, with `--large 1`; 10 and 11 episodes | 310613, 931024 | 105,649 | 9.6 s | All kept |
| 15, with 300 clients and three crawls; 24; 60 | 702785, 948499, 129012 | 151,087 | 8.2 s | All kept |

In the failed run, one script was late. It stood in the backlog of a `slow-start` of 42 s, which drained at 100 to 200 answers a second, with no change of view. We count it under bug 73.

**Throwaway scripts.** In the *mixed* histories, Redis, Rust and Python clients share their keys, and a checker of our own looks for a cycle. Bad disks, crashes, wrong clocks, killed backups and killed changes of members overlap.

| Check | Seeds | Verdict |
|---|---|---|
| 10 mixed histories on 3 to 7 nodes: 358,240 acknowledged, 592 faults | 707146, 812094, 513332, 818460, 509377, 653381, 737538, 234030, 787841, 651715 | Passed |
| Rust members; Python members; scans; upgrades; one-way cuts; a token's ten minutes; power cuts; answers against Redis; limits; and most single promises | Each twice | Passed |
| Overlapping, frozen and killed operators' commands | 923549, 554806; 112525 | Two passed. **One failed:** after Ctrl-C in `cluster add`, a local node had no pid file, and outlived `cluster down`. Aimed at, that *stray node* showed in 29 of 40 tries, and in none of 20 without Ctrl-C. It breaks the interface, and none of the 92 |
| Bugs 25, 70, 71, 72, 101, 102, 131, 133 and 135, staged on real processes | Each twice | **Failed** each time |
| Single promises of Python | Twice | **Failed** once: 1,032 runs for 20 items. The waiters' first runs had probably not ended when the count began: the totals were 18,945, and 18,742 in the run that passed |
| A holder of 20,000 objects fails; 3,000 `WATCH` loops on one key | Twice | **Failed** once: one loop failed twice, as before |
| Security | Twice | **Failed** the same 2 checks as before, which ask more than D72 promises |

Eleven runs failed by our own mistakes, and were repeated once those were mended. Five lacked a Python dependency. In a mixed history (497360) a client's thread died, and left three appends unrecorded.
A forged peer went round its proxy, as one more run showed. One run of the operators' commands looked a removed node up. Three comparisons of `WATCH` with Redis kept outstaying their turns, and then timed out in the wait that the manual describes.

**The first reproductions.** All 101 scripts ran twice, and the 25 in Rust once. **Bugs 47 and 88 still showed.** That of 43 once ran out of time, [as it can](bugs/43-script-result-takes-threads.md).
At first, twelve scripts lacked that dependency, and bug 39's lacked `found`, which counted as showing. With those they show nothing.

**Cases that others of us found** at this commit, by reading. We ran each script once, as we did that of bug 122, and each showed.

| | |
|---|---|
| (a) | One disk that takes 2 s a write blocks a cold start, and `write-off` does not help |
| (b) | `write-off` and `force-start` send their order only to an evicted node, which ignores it |
| (c) | A paused node carries out an old `restore --abort` against a later restore, and clients see part of it |
| (d) | Prompt `WATCH` loops that write before `MULTI` fail up to 11 times. Others, with the same two keys each time, fail twice |
| (e) | The scrub skips `identity.toml` |
| (f) | A script that waits in mid-run judges and sets expiries by the time of its start |
| (g) | A steady reader loses replies after `QUIT`; a script's error uses its token up; some of Lua differs from Redis's |
| (h) | After a long trim, `COPY` of a sorted set of 3 MB runs out of time. A full cluster refuses `LREM` of a large item |

### The verdicts
| Id | Verdict | Evidence |
|---|---|---|
| B1 | **Broken** | Bugs 101, 122. Otherwise held in 22 histories, of which 10 end with f disks destroyed for good |
| B2 | **Broken** | Bugs 101, 122. Otherwise held in the histories |
| B3 | **Broken** | Bugs 101, 122. Otherwise held in the histories |
| B4 | **Broken** | Bug 101. Otherwise held, under partitions, lost majorities and 19 one-way or single-link cuts |
| B5 | **Broken** | Bugs 70, 73, 88, 135; cases (a), (b) and (d) |
| B6 | **Broken** | Bug 71: 4,022 and 4,388 aborts with six undeclared keys. With three, 2,075; declared, none. 3,000 `WATCH` loops had 2,999 and 3,000 |
| B7 | Held | 1.1, 1.6 and 1.7 hops a move on 9, 24 and 60 nodes. Not checked at 600 |
| B8 | Held | 6 of 6, with 24,000 to 39,972 objects. All were taken within 1.0 s |
| B9 | **Broken** | Bugs 101, 122; case (c) |
| B10 | **Broken** | Bug 101; and 90, not seen here. Held in 6 episodes of old files or old disks |
| D1 | **Broken** | Bug 122. Otherwise held, with disks wiped, rewound and corrupted |
| D2 | **Broken**, not seen here | Bug 117. Held in 12 power cuts under load, which model no disk cache |
| D3 | Held | 5 episodes of one minority after another |
| D4 | Held | 2 episodes |
| D5 | **Broken** | Bug 88; case (a). Held in every blackout of the histories |
| D6 | **Broken** | Cases (a) and (b). Held in the blackouts |
| D7 | Held | 2 episodes, and 6 single checks |
| D8 | **Broken** | Case (e). Held for damaged logs, 6 of them under a running node that scrubs |
| D9 | Held | Really full file systems, on one node and on all; and failed writes in the histories |
| D10 | **Broken** | Bug 101. Otherwise held in the histories |
| D11 | Held | 28 `add`s and `remove`s in the mixed histories, and over 100 rounds of overlapping commands. But see the stray node above |
| D12 | Held | 4 losses of a home with its standby; 10 histories end on a bare majority |
| D13 | Held | 2 checks |
| D14 | Held | Foreign directories, and ones in use |
| D15 | Held | 20 halts and 4 closes, two with the rest of the cluster gone |
| D16 | **Broken** | Bug 122 leaves half an `MSET`. Otherwise held, also for 9,000 keys and 12 MB |
| D17 | Held | Over 1,400 sums of a map, and twin keys in the mixed histories |
| D18 | Held | The histories; a read beside a writer, and a writer beside readers of 3 s |
| D19 | Held | 18,512 confirmed reads under 38 faults |
| D20 | **Broken** | Bug 102 ended the process. Held in the histories |
| D21 | Held | Over 90,000 refusals, aborts and blocks cut short |
| D22 | Held | Over 30,000 requests in doubt, most of them from clients that hung up |
| D23 | Held | The histories, with 2 lulls; listings on 2 cut-off nodes |
| D24 | Held | Clocks that jumped by up to 2 days; a history with 60 ms to suspect a node, and turns of 5 ms |
| D25 | Held | Scripts among 40,000 commands, against Redis |
| D26 | Held | Pipelines in the mixed histories |
| D27 | **Broken** | Cases (f) and (g). Held for 40,000 random commands, and 15,100 on large collections under faults |
| D28 | Held | 587 `EXEC`s that had to fail, on large collections too; the lockers; 32 cases with wrong clocks |
| D29 | Held | 4 cases |
| D30 | Held | 27,000 tokens sent to two nodes or more; 6,050 replays over 590 s and 78 faults |
| D31 | **Broken** | Case (g), if a script that raises an error is a refused command. Held for commands, blocks, bodies and pops |
| D32 | **Broken** | Case (f). No key came back in 23,776 looks, with clocks 4 s apart. The library's `scan` only by bug 22's reproduction |
| D33 | Held | 154 `KEYS`, and the library's `scan` in the mixed histories |
| D34 | Held | 242 walks of `SCAN`, 1,628 of its kin, and the library's `scan` |
| D35 | Held | 154 `KEYS`, and 1,191 snapshots |
| D36 | Held | 16 flushes under faults, and 2 on a node that was cut off |
| D37 | Held | Over 50,000 calls, and those 15,100 commands |
| D38 | Held | 6 checks, four with a wrong clock |
| D39 | Held | With wrong clocks, and through a backup |
| D40 | Held | The mixed histories, and 6 checks |
| D41 | **Broken** | Bugs 25 and 102 both showed. Bug 134 not checked |
| D42 | Held | 58,516 calls under 38 faults, and the histories. One that hangs for good not checked |
| D43 | Held | For bodies and callbacks |
| D44 | **Broken** | Bug 72: a declared body on a large queue ran twice. The bound of 8 held: 4 at most |
| D45 | Held | 1,500 clients, 20,000 transactions at once, and bug 52's reproduction |
| D46 | **Broken** | Bug 135: one node of four answered `UNKNOWN`. No spared node refused in the histories |
| D47 | Held | 8.0 to 8.1 s, in 10 requests |
| D48 | Held | Over 6,000 missed, none early or applied. 4 that were timed were 0.11 s late at most |
| D49 | **Broken** | Bugs 70, 131; case (d) |
| D50 | Held | A writer waited 0.24 s. Keeping one's place not checked |
| D51 | Held | A body and a script. The two milliseconds not checked |
| D52 | **Broken** | Bug 133: the hub kept its role for all of 20 s. Otherwise 6 of 6, within 1.1 s |
| D53 | Held | Pauses of 3.1 and 3.2 s, and roles spread again |
| D54 | Held | 3 rolling restarts, and 2 upgrades |
| D55 | Held | Over 50,000 pops |
| D56 | Held | Those pops, and thousands whose clients hung up |
| D57 | Held | Those pops, and 9,980 cancels, twice |
| D58 | Held | Nodes that stop or are cut off, and the histories |
| D59 | Held | 20 items ran 20 of 10,000 waiters; but see the failed run. Idle waiters added no message |
| D60 | Held | 2 Python histories |
| D61 | Held | 15 backups under load and faults were restored, and read in full |
| D62 | Held | Those, each beside a killed one |
| D63 | Held | 120 damaged files; over the limit; into a cluster with keys |
| D64 | **Broken** | Case (c). Held in 5 episodes of restores |
| D65 | Held | 2 runs beside the real `86b2857`, with 77 restarts and other faults |
| D66 | Held | Every check of the limits, twice |
| D67 | **Broken** | Case (h). Otherwise held, for items of 10 to 100 bytes |
| D68 | **Broken** | Case (g). The other limits held |
| D69 | **Broken** | Case (h). 23 other checks held |
| D70 | Held | 20,000 at once |
| D71 | Held | 924 writes by a viewer or a stranger |
| D72 | Held | 4 checks |
| D73 | Held | For clients; a peer that showed another node's certificate was refused |
| D74 | Held | 17 requests |
| D75 | Held | 10 scripts, and bug 44's reproduction |
| D76 | Held | 2 checks, and the reproductions of 33, 51 and 54 |
| D77 | Held | Faults, reserved keys and files' modes |
| D78 | **Broken** | In case (a) it names the wrong cause. It took 1.2 s at most, in over 600 calls |
| D79 | Held | On cut-off nodes, and the reproductions of 74 and 76 |
| D80 | Held | A killed `bench`. A failed verification not checked |
| D81 | Held | 2 Python histories, and the mixed ones. Bugs 71 and 72 show there too |
| D82 | Held | `fork`, a cancel, `close` and Ctrl-C; the reproductions of 19, 32 and 50 |

## Repeated at f339f93
**70 promises held, and 22 are broken,** each by an open bug in [the known issues](../README.md#known-issues). No history had a wrong answer or a lost write. Two staged cases still do: bugs 101 and 25. No new bug was found.

This was a release build with its wheel; the Rust members were test builds. Each check ran once, with fresh seeds, at a load of 5 to 37. It is a smaller check than the last: the histories began with 9 nodes at most, and the reproductions in Rust were not run. A change to the fix of bug 143 landed after it.

| Run | Seeds | Verdict |
|---|---|---|
| `harbor-audit local`: 5 and 3 nodes, rude and `--hard`; 5, the usual episodes; 9, with `--large 1` | 123244, 912486, 689080, 670243 | All kept: 442,171 acknowledged, and the longest wait was 8.4 s |
| Mixed histories on 5, 3 and 6 nodes | 326646, 713308, 318027 | Passed: 119,684 acknowledged, 124 faults |
| Rust members; Python members; scans; an upgrade; one-way cuts; operators' commands | 138305, 521340, 521850, 766879, 714112, 172072 | Passed |
| A token's ten minutes | 272192 | Passed |
| Power cuts; full disks; answers against Redis; limits; the stray node; single promises of Redis and of Python | | Passed |
| The staged cases of bugs 131, 133 and 135 | 142461, 496509, 693994 | Passed. Bug 131 is still open, for a far larger block |
| Those of bugs 25, 70, 71, 72, 101 and 102 | | **Failed** as before. The storm on six undeclared keys had 4,452 aborts; that on three passed, with 1,679 |
| A holder of 20,000 objects fails; 3,000 `WATCH` loops on one key | | The holders passed. **Failed** as before: one loop failed twice, in 3,000 aborts. We did not trace it |
| Security | | **Failed** the same 2 checks, which ask more than D72 promises |
| The first reproductions that are scripts | | **Bug 88 still shows.** That of 43 again gave no verdict |
| The scripts of bug 122, of 117 with the real `e4defrag`, of a `remove` that is under way (149), and of cases (a) to (f) and (h): 19 runs | | None shows. Loops that write before `MULTI` failed twice at most, and once with the same keys |
| The script of case (g) | | **Failed:** `redis.acl_check_cmd`, `cjson.new` and the settings of `cjson` are still absent, as the manual now says (142). `QUIT` and the token are mended |

**Eleven verdicts have changed.** The other 81 stand.

| Id | Now | Why |
|---|---|---|
| D1, D2 | Held | Bugs 122 and 117 no longer show. Bug 101 takes an old cluster file as well as an old disk, so it counts under B1 and B10, as before |
| D6, D8, D64 | Held | Cases (a), (b), (e) and (c) no longer show |
| D31, D68 | Held | Those parts of case (g) no longer show |
| D67, D69 | Held | Case (h) no longer shows |
| D18 | **Broken**, not seen here | Bug 157: a script that only reads may wait for a writer |
| D53 | **Broken**, not seen here | Bug 170: in a partial partition of over 64 nodes, a member may refuse for half a minute |

The other 20 that are broken, with their open bugs:
- B1, B3, B4, B10 and D10 (101); B2 and B9 (101, 164); B5 (70, 73, 88, 154, 168, 169); B6 (71); D5 (88); D20 (102); D41 (25, 102, 134, 172); D44 (72, 154); D49 (70, 131, 168); D27 (164, and the absent functions of case (g)).
- Not seen here, since their earlier cases are mended: D16 and D32 (164); D46 (156, 170); D52 (171); D78 (169).

## At 9458b94
**63 promises held, 28 are broken, and 1 was not checked.** Of the broken ones, 23 showed here; 5 rest on an open bug that these runs did not show.
None of 20 histories, with about 900,000 acknowledged transactions, had a wrong answer or a lost write. Staged cases did: bugs 101, 25 and 164, and find 3.

Every node was its own process, on one machine of 32 cores at a load of 25 to 200. It was a release build with its wheel; the Rust members were test builds. Nothing ran on over 60 nodes, and no history on over 24.
*Held* means only that these runs saw no breach. **Other testers' finds at this commit (bugs 197, 199, 202 to 205, 207, 208 and those of links) are not counted here,** and break more. The old reproductions in Rust were not run.

### New finds
They became bugs 194, 212 and 213, 193, and 198.

| | What | Breaks |
|--:|---|---|
| 1 | A cut-off node refuses `SCAN` and `KEYS` eight at a time, every 8 s | D47 |
| 2 | Two tokens with large results that share a list of receipts get `TooLarge`; so do two keys of a `Map` that share 128 KiB | D66, B5 |
| 3 | After Ctrl-C, Python's `follow` loses the last value, and says that nothing has changed | D57, D60 |
| 4 | If the clock steps back during a script, `TIME` stands still. The project's own audit then fails now and then | D24, D27 |

### The runs
*Rude* clients send wide and long transactions, hang up, repeat tokens, and keep coming. `--hard` has slow, hung and full disks, wrong clocks, old files, and interrupted and overlapping commands.

| Run | Seeds | Acknowledged | Verdict |
|---|---|--:|---|
| `harbor-audit local --hard`, rude, on 3, 3, 4 and 4 nodes; the last two with the library | 528888, 985362, 158777, 996586 | 241,488 | All kept |
| The same on 5 | 380500 | 47,736 | **Failed:** one script overran as its clock stepped back (find 4) |
| 5 nodes, 12 episodes, with queues, collectors, lockers and chasers | 706036 | 125,171 | **Failed** its 12 s: see below |
| The same | 255339 | 49,107 | All kept |
| 4 nodes with `--large 1`; 9, crawling; 24 | 202802, 806168, 115117 | 127,493 | All kept |
| `harbor-audit remote`: one-way cuts; an upgrade from `86b2857`, and back | 337332, 97670 | 186,104 | All kept |
| Mixed histories of Redis and Python clients on 3 to 7 nodes, with a checker of our own, and 367 overlapping faults. Three had short timeouts, small cells or TCP | 749817, 563180, 184730, 288218, 961945, 423222, 600851, 127428 | 128,444 | Passed. Each time the checker saw a planted stale read |
| Rust members; Python members; scans; odd waiters; collections against a model | Each twice | | Passed |
| Limits; the memory limit; single promises; answers against Redis | Each twice | | Passed |
| A token's ten minutes | Once | | Passed |
| Odd arguments and Lua's libraries, against Redis | 1 | | **Failed** in three corners: `LPOS` refuses a `RANK` of -2^63; `SETRANGE` at 2^63-1 has another error; `redis.sha1hex` refuses what is no string |
| A holder of 20,000 objects fails; 3,000 `WATCH` loops from one client process | Twice | | The holders passed. The loops **failed** both times, as in earlier checks: one loop failed twice. From 12 processes none did, in 4 runs, so that client is probably too slow for its turns |
| Security | 4 times | | **Failed** the same 2 checks as before, which ask more than D72 promises |
| Open bugs, staged | | | **70, 72, 88, 101, 156, 157, 164, 168, 182, 25 and 102 showed.** 71 did not, in 3 tries; nor did 164 in a first form |
| The 101 first reproductions that are scripts | | | **88 shows.** 43 again ran out of time, with no verdict |

In the run that failed its 12 s, one listing of all keys took 12.7 s, across the end of a dead link. We did not trace it. In a control with 60 MB, `KEYS` took 0.4 to 7.6 s, and rose with the time of a commit, since each page waits for an epoch.
So we take it for the busy disk. No listed promise bounds that wait.

Six runs failed by our own mistakes, and passed once those were mended. The scripts of bugs 16, 24 and 41 lacked `found`; that of bug 2 was given it for an emptied disk. Twice the check of D80 did not find its workload file.
A first try at B7 had a workload that did not fit its flags.

### The verdicts
| Id | Verdict | Evidence |
|---|---|---|
| B1 | **Broken** | Bug 101. Otherwise held in 20 histories; the 8 mixed ones end with f disks destroyed |
| B2 | **Broken** | Bugs 101, 164. Otherwise held in the histories |
| B3 | **Broken** | Bug 101. Otherwise held in the histories |
| B4 | **Broken** | Bug 101. Otherwise held, under partitions, lost majorities and 11 one-way or single-link cuts |
| B5 | **Broken** | Bugs 70, 88, 168; find 2; and 73, 154, 169, not seen here |
| B6 | **Broken**, not seen here | Bug 71 is open. Our storms on six undeclared keys had 2,210 to 2,480 aborts for 3,000 commits; declared ones none |
| B7 | Held | 1.1, 1.6 and 1.6 hops a move on 9, 24 and 60 nodes. Not checked at 600 |
| B8 | Held | 6 of 6, with 24,000 objects or more |
| B9 | **Broken** | Bugs 101, 164. Otherwise held in the histories |
| B10 | **Broken** | Bug 101. Held in 5 episodes of old files, and the reproductions of 2 and 90 |
| D1 | Held | Disks wiped and rewound in the histories, in blackouts too |
| D2 | Held | Only the power cuts of bug 11's reproduction, which model no disk cache |
| D3 | Held | The audit's relays; bug 5's reproduction |
| D4 | Held | 2 stand-ins |
| D5 | **Broken** | Bug 88. Held in every blackout of the histories |
| D6 | Held | The audit's blackouts; the reproductions of 74 and 85 |
| D7 | Held | The audit's episodes of a wiped majority |
| D8 | Held | The audit's minorities; the reproductions of 12 and 91. No damage under a running node with load |
| D9 | Held | Writes that fail with `ENOSPC`, in the hard and mixed histories. No disk was really filled |
| D10 | **Broken** | Bug 101. Otherwise held in the histories |
| D11 | Held | The audit's changes of members, 5 episodes of them interrupted and overlapping; the reproductions of 3, 4, 80 and 86 |
| D12 | Held | 8 histories end on a bare majority. A rebuild was not aimed at |
| D13 | Held | The check of security |
| D14 | Held | The check of security, single checks of Python |
| D15 | Held | 20 halts, 2 closes, and SIGTERM to Python members. Not checked with the rest of the cluster gone |
| D16 | **Broken** | Bug 164: a script saw a write 1,460 ms after its time. Otherwise held, for 9,000 keys too |
| D17 | Held | Python bodies that sum a map, under faults |
| D18 | **Broken** | Bug 157: a reading script waited 1.3 s for a writer. No read was stale |
| D19 | Held | 22,804 confirmed reads under 40 faults |
| D20 | **Broken** | Bug 102 ended the process. Held in the histories |
| D21 | Held | Over 20,000 refusals and aborts |
| D22 | Held | Over 5,000 requests in doubt, and clients that hung up |
| D23 | Held | The audit's partitions and lulls; listings on a cut-off node. The library's `scan` not checked |
| D24 | **Broken** | Find 4: a step back of the clock fails a script that goes by `TIME`. No history was wrong, with clocks 2 days out, or turns of 5 ms |
| D25 | Held | Scripts with undeclared keys, against Redis |
| D26 | Held | Pipelines in the mixed histories |
| D27 | **Broken** | Bugs 182, 164; find 4; and three corners below. Otherwise held for over 85,000 commands and 22,000 calls of Lua's libraries |
| D28 | Held | The lockers; 1,517 `EXEC`s against Redis, on large collections too; wrong clocks |
| D29 | Held | Single checks of Redis; bug 17's reproduction |
| D30 | Held | Tokens sent to several nodes at once in the histories; 3,400 replays over 592 s and 40 faults |
| D31 | Held | Single checks of Redis, single checks of Python |
| D32 | **Broken** | Bug 164. Expired keys were reclaimed. That none comes back under skewed clocks was not checked |
| D33 | Held | 76 `KEYS` after a write elsewhere. The library's `scan` not checked |
| D34 | Held | Over 1,300 walks under churn and faults. The library's `scan` not checked |
| D35 | Held | 1,510 snapshots; the audit's listings |
| D36 | Held | 16 flushes under faults |
| D37 | Held | The collectors; 12,825 commands on large collections against Redis; 1,195 Python bodies against a model |
| D38 | Held | The scans, single checks of Redis, the model of collections |
| D39 | Held | Under faults, with wrong clocks, and through a backup |
| D40 | Held | The mixed histories; single checks of Python |
| D41 | **Broken** | Bugs 25 and 102 showed. 134, 172 and 174 not staged |
| D42 | Held | 78,056 calls under 40 faults. One that hangs for good not checked |
| D43 | Held | For bodies. Callbacks not checked |
| D44 | **Broken** | Bug 72: a declared body ran 3 times. The bound of 8 held in the histories; 154 not staged |
| D45 | Held | 20,000 at once; the reproductions of 28, 34 and 52 |
| D46 | **Broken** | Bug 156: 4 of 36 got `UNKNOWN` while all disks took 2 s |
| D47 | **Broken** | Find 1: of 40 `SCAN`s at a cut-off node, 16 had no answer after 30 s. Lone requests took 8.1 s |
| D48 | Held | Over 700 missed, none applied; those timed were 0.14 s late at most. Not timed for procedures |
| D49 | **Broken** | Bugs 70, 168. Of 3,000 prompt loops none failed twice, in 4 runs |
| D50 | Not checked | Only bug 70's reproduction touches it, and that times no writer |
| D51 | Held | A body and a script. The two milliseconds not checked |
| D52 | **Broken**, not seen here | Bug 171 is open. Held for slow links: 4 of 4 |
| D53 | **Broken**, not seen here | Bug 170 takes over 64 nodes. Held on 9, twice |
| D54 | Held | 10 SIGTERMs, the audit's rolling restarts, and an upgrade |
| D55 | Held | Over 50,000 pops; 549 rounds of odd waiters under 119 faults |
| D56 | Held | The same |
| D57 | **Broken** | Find 3: after Ctrl-C, `follow` says `TimedOut` beside a value that it never gave. Otherwise held |
| D58 | Held | Those rounds; nodes that stop or are cut off |
| D59 | Held | 20 items ran 20 of 10,000 waiters. Messages not counted |
| D60 | **Broken** | Find 3. Held under faults, in 2 Python histories |
| D61 | Held | Backups under faults were restored, and judged as reads of the mixed histories |
| D62 | Held | Those, each beside a killed one; 5 episodes of the audit |
| D63 | Held | The check of security |
| D64 | Held | 5 episodes of restores; the reproductions of 7, 8, 21 and 89 |
| D65 | Held | 1 run beside the real `86b2857`, with 34 restarts |
| D66 | **Broken** | Find 2. Every check of the limits held, twice |
| D67 | Held | The check of limits |
| D68 | Held | The check of limits, single checks of Redis; the reproductions of 37 and 48. The limit on connections not checked |
| D69 | **Broken**, not seen here | Bug 183 is open. The check of the memory limit held, twice |
| D70 | Held | 20,000 at once; a history with `open_txns = 4` |
| D71 | Held | The check of security |
| D72 | Held | The check of security |
| D73 | Held | For clients. A forged peer not checked |
| D74 | Held | The check of security |
| D75 | Held | The check of security; bug 44's reproduction |
| D76 | Held | Single checks of Redis; the reproductions of 33, 51 and 54 |
| D77 | Held | The check of security |
| D78 | **Broken**, not seen here | Bug 169 is open. It answered within 2 s during the mixed histories |
| D79 | Held | A cut-off node; the reproductions of 74 and 76 |
| D80 | Held | A killed `bench`. A failed verification not checked |
| D81 | Held | 2 Python histories, and the 8 mixed ones. Bug 72 and finds 2 and 3 count under their own promises |
| D82 | Held | `fork`, cancels and `close`; 40 exits beside busy threads; the reproductions of 19, 32 and 50 |

## At 3288264
**71 promises held, and 21 are broken:** B1 to B6, B9, B10, D5, D10, D18, D20, D27, D41, D44 to D47, D49, D52 and D78. All 92 were checked, and each breach showed on real processes, at a load of 80 to 140.
None of nine histories, on 3 to 67 nodes and with 212,000 acknowledged transactions, had a wrong answer or a lost write. Staged cases did: bugs 101, 225, 25, 217 and 247.

The check is now 200 jobs. 183 passed, and 17 showed an open bug or a new one: 244, 245, 247, and a `RANK` of `LPOS`. Of the first 100 bugs' reproductions only 88 shows; that of 47 was not built.
Other testers' finds at this commit (242, 246, 248, and holes in the fixes of 219, 223 and 224) are not counted here. Their 15 further histories, with 630,000 transactions, had no wrong answer.

The result joins two runs, since the build of the Rust clients ran out of its time. Bug 36's reproduction once ran out of 240 s, at a load of 120, and later took 52 and 61 s.
Once the cluster did not come back after all three disks had been full. We think that the script missed a node that stopped late, but kept no logs; with a wait of 2 s it passed three times.
Two earlier checks were dropped: one asked more than D72 promises, and the other is bug 186.

## At 0122f20
**67 promises held, and 25 are broken.** All 92 were checked. Of the broken ones, 21 showed here; 4 rest on an open bug that these runs did not show.
None of 11 histories, with about 437,000 acknowledged transactions, had a wrong answer or a lost write. Staged cases did: bugs 101, 25 and 247, and the advice of find 1.

Every node was its own process, on one machine of 32 cores at a load of 19 to 108. The Rust members were test builds. Nothing ran on over 67 nodes.
*Held* means only that these runs saw no breach. Every open bug counts against a promise. The open bugs 47, 73, 172, 174, 217, 220, 226, 232 to 234, 237, 239, 240, 246 and 250 were not seen: their present cases were not staged.

### New finds
They come from an attack on the last changes for bugs 252 and 245. Both are regressions: neither shows at `70de036`.

| | What | Breaks |
|--:|---|---|
| 1 | After a forced start that succeeded, one disk from before it may stop a later cold start, though all members are up. `write-off` of that node cures it, with every key. But `status` first advises to put the forced start's disks back, which lost all 100 keys written since | B5, D5, D10, D78 |
| 2 | A `WATCH` loop that retries on a new connection after 1.5 s loses for ever, if others' loops on 60 keys fail about 55 times a second on its node. It lost at `3288264` too | B5, D49 |

Find 1 showed in 6 of 12 staged cases, on 3 and 5 nodes. It takes a power cut before a second view has opened, and a disk with later writes than the start used. If the power fails within the first view change, any disk from before the start will do.
The cases that those two changes were made for are mended. The finds are now part of bugs 235 and 70.
After this check, the advice of find 1 was corrected, and bug 255 was fixed. Nothing else in the program changed.

### The runs
The check is 200 jobs, and ran whole, once. 190 passed, 9 showed an open bug or a known difference from Redis, and 1 failed by our own mistake.
*Rude* clients send wide and long transactions, hang up, repeat tokens, and keep coming.

| Run | Seeds | Acknowledged | Verdict |
|---|---|--:|---|
| `harbor-audit local --hard`, rude, on 3 nodes, and on 4 with the library | 884015, 304438 | 89,376 | All kept |
| 5 nodes, 12 episodes, with queues, collectors, lockers and chasers | 611766 | 62,284 | All kept |
| 9 nodes, crawling; 24; 67, in partial partitions | 57788, 938068, 378944 | 86,998 | All kept |
| `harbor-audit remote`: one-way cuts; an upgrade from `86b2857`, and back | 672895, 511746 | 147,927 | All kept |
| Mixed histories of Redis, Rust and Python clients on 5, 7 and 4 nodes, with a checker of our own, and 116 overlapping faults. One had small cells, and one short timeouts | 597974, 691676, 295047 | 50,937 | Passed. Each time the checker saw a planted stale read |
| Rust members; Python members; scans; collections against a model | 249464, 621924; 513555; 224963; 900674, 898256 | | Passed |
| Power cuts and full disks; pipelines; a token's ten minutes | 997003, 779525, 25630 | | Passed |
| Answers against Redis; Lua; large collections | 252138, 537810, 299349 | | Passed |
| Odd arguments, against Redis | 374386 | | **Failed** in two corners, as before: a `RANK` of `LPOS`, and an error of `SETRANGE` |
| Odd waiters | 35710, twice | | **Failed** by our mistake, and then passed: see below |
| Tokens through Redis; through Python; turns in a full cluster | 462076; none; 804132. Each twice | | Passed |
| Limits; the memory limit; single promises; security; a holder of 20,000 objects; 3,000 `WATCH` loops | | | Passed |
| Open bugs, staged | | | **25, 70, 71, 72, 101, 102, 131, 154, 157, 168, 171, 186, 222 and 247 showed.** The first cases of 217, 220 and 221 did not. In runs apart, **221** showed on a line half as wide, and **235** as a stopped cold start |
| The first 100 bugs' reproductions: 101 scripts, and 24 in Rust | | | **88 shows.** The others pass. That of 47 was not built |
| Apart from the 200: 23 forced starts under faults, each followed by power cuts | 7100 to 7108, 7200 to 7206, 7300 to 7306 | | 22 kept every key. In 3 of those a node was killed for good, and the command had to be run again. **7302 stopped,** twice, before its power cut: one of a bare majority had restarted (bug 88) |

The odd waiters' script cut a link between nodes that it had started by hand. `cluster fault` now refuses that (bug 243). We mended the script, and it passed with the same seed.
The checks of tokens and of turns had the same mistake, and ignored the refusal. So their first runs cut no node off, and we ran them again. In earlier checks, such cuts in these four scripts did nothing either.

### The verdicts
| Id | Verdict | Evidence |
|---|---|---|
| B1 | **Broken** | Bug 101. Otherwise held in 11 histories; the 3 mixed ones end with f disks destroyed |
| B2 | **Broken** | Bug 101. Otherwise held in the histories |
| B3 | **Broken** | Bug 101. Otherwise held in the histories |
| B4 | **Broken** | Bug 101. Otherwise held, under partitions, lost majorities and 6 one-way or single-link cuts |
| B5 | **Broken** | Bugs 70, 88, 154, 168, 221, 235; finds 1 and 2; and 73, 220, 226, 234, 237, 246, 250, not seen here |
| B6 | **Broken** | Bug 71: 5,494 and 5,942 aborts for 3,000 commits, on 3 and 6 undeclared keys; and 73, not seen here. Held on one key, for declared keys, and for 3,000 `WATCH` loops |
| B7 | Held | 1.1, 1.6 and 1.6 hops a move on 9, 24 and 60 nodes. Not checked at 600 |
| B8 | Held | 3 of 3, with 24,000 to 40,036 objects. All were taken within 0.8 s |
| B9 | **Broken** | Bug 101; and the lost writes of 235, not seen here. Otherwise held in the histories |
| B10 | **Broken** | Bug 101. Held in the hard histories, and the reproductions of 2, 90 and 204 |
| D1 | Held | Disks wiped and rewound in the histories, in blackouts too |
| D2 | Held | 6 power cuts under load, on ext4. They model no disk cache |
| D3 | Held | The audit's relay; bug 5's reproduction |
| D4 | Held | The audit's stand-in |
| D5 | **Broken** | Bugs 88, 235; find 1; and 234, 246, not seen here. Held in every blackout of the histories |
| D6 | **Broken** | Bug 235: a node that was written off came back on its disk from an undone forced start, and stopped the next cold start. Otherwise held |
| D7 | Held | The audit's episode of a wiped majority |
| D8 | Held | The audit's minorities; damage under a running node, with load |
| D9 | Held | Disks that were really full, one and all three; `ENOSPC` in the hard and mixed histories |
| D10 | **Broken** | Bugs 101, 235; find 1. Otherwise held in the histories |
| D11 | **Broken**, not seen here | Bug 250 is open. Held in the audit's changes of members, interrupted ones too |
| D12 | Held | 3 histories end on a bare majority; aimed rebuilds |
| D13 | Held | The check of security |
| D14 | Held | The check of security; single checks of Python |
| D15 | Held | Single checks of Rust and Python, also with the rest of the cluster gone |
| D16 | Held | The histories; the reproduction of 164 |
| D17 | Held | Python bodies that sum a map, under faults; the hard history with the library |
| D18 | **Broken** | Bug 157: a reading script waited 1.3 s for a writer. No read was stale, and a long reader delayed no writer |
| D19 | Held | 20,024 confirmed reads under 19 faults; the mixed histories |
| D20 | **Broken** | Bug 102 ended the process; and 240 and 47, not seen here. No promise names memory safety, so we count 47 here. Held in the histories |
| D21 | Held | Over 10,000 refusals and aborts |
| D22 | Held | Over 3,000 requests in doubt, and clients that hung up |
| D23 | Held | The audit's partitions and lull; 14 kinds of request, and the library's `scan`, on a cut-off node |
| D24 | Held | Histories with clocks 2 days out, and with turns of 5 ms; the reproduction of 198 |
| D25 | Held | Scripts with undeclared keys, against Redis |
| D26 | Held | Pipelines in the mixed histories, and under partitions |
| D27 | **Broken** | `LPOS` still refuses a `RANK` of -2^63, as the manual now says; `SETRANGE` far beyond the limit has another error. Otherwise held, in over 37,000 commands and 9,777 checks of Lua |
| D28 | Held | The lockers; `EXEC`s against Redis; writes by the libraries; wrong clocks |
| D29 | Held | Single checks of Redis; tokens under faults |
| D30 | Held | Tokens sent to several nodes at once in the histories; 3,400 replays over ten minutes and 38 faults |
| D31 | Held | Single checks of Redis and of Python |
| D32 | Held | No key came back, with clocks 10 s apart. Expired keys were reclaimed |
| D33 | Held | 46 `KEYS` after a write elsewhere; the library's `scan` |
| D34 | **Broken**, not seen here | Bug 233 is open. Held in 642 walks through Redis and 175 of the library, under churn and faults |
| D35 | Held | 858 snapshots; the audit's listings. `SnapshotLost` was not counted apart |
| D36 | Held | Flushes under faults |
| D37 | Held | The collectors; 1,541 commands on large collections against Redis; 240 Python bodies against a model |
| D38 | Held | The scans, single checks of Redis, the model of collections |
| D39 | Held | Under faults, and with wrong clocks |
| D40 | Held | The mixed histories; 851 steps through Redis and Python, against a model |
| D41 | **Broken** | Bugs 25, 102, 247; and 172, 174, 217, 239, 240, not seen here. The first case of 217 is mended |
| D42 | Held | 54,413 calls under 19 faults. Also one that panics, and one that hangs for good, at the hub |
| D43 | Held | For bodies and callbacks |
| D44 | **Broken** | Bugs 72 (3 runs) and 154 (12 runs). The bound of 8 held in the histories |
| D45 | **Broken** | Bug 221: `UNKNOWN` with no fault, for 1 MB at 2 Mbit/s. Held under overload |
| D46 | **Broken** | Bug 221; and 220, 234, 237, 250, not seen here. Held in the histories |
| D47 | Held | 14 kinds of request, the library's scans, and read-only users' `WATCH` loops: 8.0 to 8.6 s |
| D48 | Held | Missed deadlines in the histories were never applied. Also timed for procedures |
| D49 | **Broken** | Bugs 70, 131, 168, 186; find 2. Of 3,000 prompt loops none failed twice |
| D50 | Held | A writer waited 0.25 s; a client that reconnects kept its place |
| D51 | Held | A body and a script. The median wait beside an endless script did not grow. The two milliseconds not timed |
| D52 | **Broken** | Bug 171: a slow hub under large writes kept its roles for all 15 s. Held for slow links, and under small writes |
| D53 | **Broken**, not seen here | Bug 237 is open. Held on 5 to 67 nodes |
| D54 | Held | 5 SIGTERMs, the audit's rolling restart, and an upgrade |
| D55 | Held | Over 30,000 pops; 108 rounds of odd waiters under 25 faults, in their second run |
| D56 | Held | The same; pops within turns |
| D57 | Held | Those rounds; the mixed histories; the reproduction of 193 |
| D58 | Held | Those rounds; nodes that stop or are cut off |
| D59 | Held | 10,000 idle waiters added no message in 4 s |
| D60 | Held | In Rust and Python; the reproduction of 193 |
| D61 | Held | 6 backups under faults were restored, and judged as reads of the mixed histories |
| D62 | Held | Those, each beside a killed one; the hard histories |
| D63 | Held | The check of security |
| D64 | Held | The hard histories; the reproductions of 7, 8, 21, 89 and 199 |
| D65 | Held | 1 run beside the real `86b2857`, with 34 faults |
| D66 | **Broken**, not seen here | Bug 232 is open. Every check of the limits held, as did the reproductions of 211 to 213 |
| D67 | Held | The check of limits |
| D68 | Held | The check of limits; single checks of Redis; the limit on connections |
| D69 | Held | The check of the memory limit; turns in a full cluster; the reproduction of 183 |
| D70 | Held | 20,000 at once; a history with `open_txns = 4` |
| D71 | Held | The check of security |
| D72 | Held | The check of security |
| D73 | Held | The check of security; a peer that shows another node's certificate |
| D74 | Held | The check of security |
| D75 | Held | The check of security; bug 44's reproduction |
| D76 | Held | Single checks of Redis; the reproductions of 33, 51 and 54 |
| D77 | Held | The check of security |
| D78 | **Broken** | Bug 222: it says "In doubt" of a cluster that commits; find 1: its advice is harmful; and 246, not seen here. It answered within 2 s in the mixed histories |
| D79 | Held | A cut-off node; the reproductions of 74, 76 and 197 |
| D80 | Held | A killed `bench`, and one that cannot verify |
| D81 | Held | A Python history, and the 3 mixed ones. Bug 72 counts under its own promise |
| D82 | Held | `fork` and the child's ports, cancels, Ctrl-C and exit |

### On 600 and 1,000 processes
Each workload ran once at 0122f20, with seed 1, on a quiet machine. All verified, and no transaction failed except on nodes under a fault.
`minority` ran as written. The others had `--rate-scale 0.1 --objects 1000000`, and the last three `--warmup 5 --duration 15`. The full rate was not run.

| Workload | Nodes | Transactions | Slowest other transaction around a fault |
|---|--:|--:|--:|
| `minority` | 600 | 76,359 | 2.5 s |
| `holder-fails` | 600 | 1,337,214 | 0.3 s |
| `role-fails` | 600 | 1,058,286 | 0.8 s |
| `shift-change`, `shift-peak` | 600 | 307,635 each | |
| `thousand` | 1,000 | 307,265 | |

## At 6c73e84
**61 promises held, and 31 are broken.** All 92 were checked. Of the broken ones, 29 showed here; 2 rest on an open bug that these runs did not show. Six are broken only by this check's finds: D16, D17, D19, D32, D64 and D82.
None of 15 histories, with about 198,000 acknowledged transactions, had a wrong answer or a lost write. Staged cases did: finds 1 and 4, and bugs 101, 25, 172, 217, 239 and 247.

Every node was its own process, on one machine of 32 cores at a load of 120 to 340. So the histories are shorter than the last ones. The Rust members were test builds. Nothing ran on over 67 nodes.
*Held* means only that these runs saw no breach. Every open bug counts against a promise, but 256, which costs only time. Bugs 220 and 226 were staged and did not show; 73, 250 and 256 were not staged. Other testing of this commit is not counted, and may break more.

### New finds
Each repeated, and passed with its trigger left out. Finds 1 to 4 are now bugs 267, 270, 269 and 268.

| | What | Breaks |
|--:|---|---|
| 4 | A transaction that is under way as a restore begins may go on, and read half of the backup. In a `WATCH` turn that reaches the client, and its write commits, while every node refuses others. Elsewhere only the body sees it | B2, D16, D17, D64 |
| 1 | `tx.confirm()` does not commit the deletion of a key that the body found expired. After the body has said that it is gone, a node with a slower clock shows it, and may renew it | B2, D19, D32 |
| 3 | In Python, a task that is cancelled before its first step, as by `wait_for(pending, 0)`, does not cancel its `Pending`. Nor does a Ctrl-C while a body is being submitted. The body may start later, and commit | D82 |
| 2 | A script that only reads waits for the writers of its keys, the first time that its text is sent | D18 |

Find 4 showed in 5 of 5 turns whose script spent that time on 300 slow trips, and in none of 4 first attempts. Turns that had used up their time were rightly refused. Find 1 showed in 9 of 9 cases with a clock 3 s fast, and never with `commit_retaining` or true clocks.

### The runs
The check is 221 jobs. 211 ran as one: 186 passed, 17 showed an open bug or a known difference from Redis, 1 was misjudged by its script, and 7 failed, as told below. The other 10 are new, and ran apart: 5 passed, and 5 show the finds.
*Rude* clients send wide and long transactions, hang up, repeat tokens, and keep coming.

| Run | Seeds | Acknowledged | Verdict |
|---|---|--:|---|
| `harbor-audit local --hard`, rude, on 3 nodes, and on 4 with the library | 892333, 173392 | 47,448 | All kept |
| 5 nodes, 12 episodes, with queues, collectors, lockers and chasers | 882119 | 21,362 | All kept |
| 9 nodes, crawling; 24; 67, in partial partitions | 608210, 423608, 843164 | 54,949 | All kept |
| `harbor-audit remote`: one-way cuts; an upgrade from `86b2857`, and back | 448769, 474948 | 39,291 | All kept. A first start of the upgrade **failed** to find the old program |
| Mixed histories of Redis, Rust and Python clients on 5, 7 and 4 nodes, with a checker of our own | 246237, 25025, 11972 | 14,647 | No breach, but **failed** by our mistake: 4 of their 100 faults were refused |
| The same on 5 and 7 nodes, with 27 cuts by a firewall among 66 faults; on 4, with short timeouts | 221021, 393183; 193460 | 13,477 | Passed. In all six the checker saw a planted stale read. A first start of those with cuts **failed** in our script, before any load |
| The replay: Redis and Python clients on large lists, hashes, sets and sorted sets, under 24 faults. A real Redis then had to give every reply, in the order of the commits | 210600 | 6,791 | Passed |
| Sorted sets that lose long ranges, against Redis | 789299 | | Passed |
| Rust members; Python members; scans; collections against a model; odd waiters | 147316, 432660; 815418; 311819; 992636, 819726; 423064 | | Passed |
| Power cuts and full disks; pipelines; a token's ten minutes | 600345, 965841, 240355 | | Passed |
| Answers against Redis; Lua; large collections | 283970, 269033, 994151 | | Passed |
| Odd arguments, against Redis | 331029 | | **Failed** in two corners, as before: `LPOS` and `SETRANGE` |
| Tokens through Redis; turns in a full cluster; tokens through Python | 999481, 282418; none | | Passed. The last first **failed** by our mistake: one cut was refused |
| The cases of bugs 211 to 213 | | | **Failed** once: `close` took 12.04 s over 300 large transactions, where our script allows 12, at a load of 273. Every answer was right. It passed when run again |
| Limits; the memory limit; single promises; security; a holder of 20,000 objects | | | Passed |
| Open bugs, staged | | | **25, 47, 70, 71, 72, 101, 102, 131, 154, 157, 168, 171, 172, 174, 186, 217, 221, 222, 232 to 235, 237, 239, 240, 246 and 247 showed.** 220 did not, on 9 or 25 nodes, nor did 226. Bug 70's loop that backs off failed 8 times, and then got through |
| A forced start that fails late (bug 252) | | | The second `force-start` refused, as it should. Our script misjudged that as a loss. The lost writes of bug 235 were not staged |
| The first 100 bugs' reproductions: 101 scripts, and 24 in Rust | | | **88 shows.** That of 94 gave **no verdict**, and passed when run again. The others pass |

**Whether the faults bite.** Most scripts now note each `cluster fault`, and a refusal fails the job. Of 162 in the first run, 5 were refused: all were cuts of Rust or Python members, which that command does not reach.
Earlier mixed histories cut no node off at all. We had just added such cuts, and now make them by a firewall. In 15 cuts and pauses of 3 s or more, the node that was struck acknowledged nothing; during a refused cut it acknowledged 50 requests, and the checker said so.

### The verdicts
| Id | Verdict | Evidence |
|---|---|---|
| B1 | **Broken** | Bug 101. Otherwise held in 15 histories; the 6 mixed ones end with f disks destroyed |
| B2 | **Broken** | Bug 101; finds 1 and 4. Otherwise held in the histories |
| B3 | **Broken** | Bug 101. Otherwise held in the histories |
| B4 | **Broken** | Bug 101. Otherwise held, under partitions, lost majorities, 6 one-way or single-link cuts, and 27 cuts of Rust, Python and plain members |
| B5 | **Broken** | Bugs 70, 88, 154, 168, 221, 234, 235, 237, 246; and 73, 220, 226, 250, not seen here |
| B6 | **Broken** | Bug 71: 5,762 and 6,100 aborts for 3,000 commits, on 3 and 6 undeclared keys; and 73, not seen here. Held on one key, and for declared keys. 3,000 `WATCH` loops failed 2,440 times |
| B7 | Held | 1.1, 1.6 and 1.6 hops a move on 9, 24 and 60 nodes. Not checked at 600 |
| B8 | Held | 3 of 3, with 24,000 to 39,858 objects. All were taken within 1.1 s |
| B9 | **Broken** | Bug 101; and the lost writes of 235, not seen here. Otherwise held in the histories |
| B10 | **Broken** | Bug 101. Held in the hard histories, and the reproductions of 2, 90 and 204 |
| D1 | Held | Disks wiped and rewound in the histories, in blackouts too |
| D2 | Held | 6 power cuts under load, on ext4. They model no disk cache |
| D3 | Held | The audit's relay; bug 5's reproduction |
| D4 | Held | The audit's stand-in |
| D5 | **Broken** | Bugs 88, 234, 235, 246. Held in every blackout of the histories |
| D6 | **Broken**, not seen here | Bug 235 is open. Held in the audit's blackout, the check of security, and a write-off of a node that kept out |
| D7 | Held | The audit's episode of a wiped majority |
| D8 | Held | The audit's minorities; damage under a running node, with load |
| D9 | Held | Disks that were really full, one and all three; `ENOSPC` in the hard and mixed histories |
| D10 | **Broken** | Bugs 101, 235. Otherwise held in the histories |
| D11 | **Broken**, not seen here | Bug 250 is open. Held in the audit's changes of members, interrupted ones too |
| D12 | Held | 6 histories end on a bare majority; aimed rebuilds. Bug 256, which only delays a rebuild, was not staged |
| D13 | Held | The check of security |
| D14 | Held | The check of security; single checks of Python |
| D15 | Held | Single checks of Rust and Python, also with the rest of the cluster gone |
| D16 | **Broken** | Find 4: a script in a turn read, and wrote from, half a backup. Held in the histories, and the replay on Redis |
| D17 | **Broken** | Find 4: a body that had begun before a restore saw half of it. Held for Python bodies that sum a map, and in the hard history with the library |
| D18 | **Broken** | Bug 157: a reading script waited 1.4 s for a writer; find 2. No read was stale, and a long reader delayed no writer |
| D19 | **Broken** | Find 1; by reading, find 4 too. Held in 681 confirmed reads under 13 faults, and the mixed histories |
| D20 | **Broken** | Bug 102 ended the process. Bugs 240 and 47 showed their causes: invented data, and scopes that do not nest. Held in the histories |
| D21 | Held | Over 9,000 refusals and aborts |
| D22 | Held | Over 1,400 requests in doubt, and over 7,000 clients that hung up |
| D23 | Held | The audit's partitions and lull; 14 kinds of request, and the library's `scan`, on a cut-off node |
| D24 | Held | Histories with clocks 2 days out, and with turns of 5 ms; the reproduction of 198 |
| D25 | Held | Scripts with undeclared keys, against Redis; the replay |
| D26 | Held | Pipelines in the mixed histories, and under partitions |
| D27 | **Broken** | `LPOS` still refuses a `RANK` of -2^63, as the manual says; `SETRANGE` far beyond the limit has another error. Otherwise held, in over 24,000 commands, 3,416 checks of Lua, and the replay |
| D28 | Held | The lockers; 1,465 `EXEC`s on large collections, replayed on Redis; writes by the libraries; wrong clocks; a restore |
| D29 | Held | Single checks of Redis; tokens under faults |
| D30 | Held | Tokens sent to several nodes at once in the histories; 3,150 replays over ten minutes and 38 faults. Tokens from after a backup that is restored over them were not checked |
| D31 | Held | Single checks of Redis and of Python |
| D32 | **Broken** | Find 1. Held through Redis, with clocks 10 s apart. Expired keys were reclaimed |
| D33 | Held | 36 `KEYS` after a write elsewhere; the library's `scan` |
| D34 | **Broken** | Bug 233. Held in 282 walks through Redis and 41 of the library, under churn and faults |
| D35 | Held | 357 snapshots; the audit's listings. `SnapshotLost` was not counted apart |
| D36 | Held | Flushes under faults |
| D37 | Held | The collectors; the replay; 1,406 commands on large collections against Redis; 226 Python bodies against a model |
| D38 | Held | The scans, single checks of Redis, the model of collections; sorted sets that lose long ranges |
| D39 | Held | Under faults, and with wrong clocks |
| D40 | Held | The mixed histories; the replay; 281 steps through Redis and Python, against a model |
| D41 | **Broken** | Bugs 25, 102, 172, 174, 217, 239, 240, 247 |
| D42 | Held | 4,965 calls under 13 faults. Also one that panics, and one that hangs for good, at the hub |
| D43 | Held | For bodies and callbacks |
| D44 | **Broken** | Bugs 72 (2 runs) and 154 (12 runs). The bound of 8 held in the histories |
| D45 | **Broken** | Bug 221: `UNKNOWN` with no fault, for 1 MB at 2 Mbit/s. Held under overload |
| D46 | **Broken** | Bugs 221, 237; and 220, 234 in a running cluster, and 250, not seen here. Held in the histories |
| D47 | Held | 14 kinds of request, the library's scans, and read-only users' `WATCH` loops: 7.9 to 8.6 s. In one run of five some took 11.1 s, at a load of 237; we did not trace that |
| D48 | Held | Missed deadlines in the histories were never applied. Also timed for procedures |
| D49 | **Broken** | Bugs 70, 131, 168, 186. Of 3,000 loops one failed twice, whose second attempt took 8.7 s |
| D50 | Held | A writer waited 0.25 s; a client that reconnects kept its place |
| D51 | Held | A body and a script. The median wait beside an endless script did not grow. The two milliseconds not timed |
| D52 | **Broken** | Bug 171: a slow hub under large writes kept its roles for all 15 s. Held for slow links, and under small writes |
| D53 | **Broken** | Bug 237: commits paused for 23 s beside four sick nodes of nine. Held on 5 to 67 nodes |
| D54 | Held | 5 SIGTERMs, the audit's rolling restart, and an upgrade |
| D55 | Held | Over 15,000 pops; 84 rounds of odd waiters under 16 faults; waiters that an expiry wakes |
| D56 | Held | The same; pops within turns |
| D57 | Held | Those rounds; the mixed histories; the reproduction of 193 |
| D58 | Held | Those rounds; nodes that stop or are cut off |
| D59 | Held | 10,000 idle waiters added no message in 4 s |
| D60 | Held | In Rust and Python; the reproduction of 193 |
| D61 | Held | 12 backups under faults were restored, and judged as reads of the mixed histories |
| D62 | Held | Those, each beside a killed one; the hard histories |
| D63 | Held | The check of security |
| D64 | **Broken** | Find 4. Held for requests that began after the restore had: the hard histories, and the reproductions of 7, 8, 21, 89 and 199 |
| D65 | Held | 1 run beside the real `86b2857`, with 31 faults |
| D66 | **Broken** | Bug 232. Every check of the limits held, as did the cases of 211 to 213 |
| D67 | Held | The check of limits |
| D68 | Held | The check of limits; single checks of Redis; the limit on connections |
| D69 | Held | The check of the memory limit; turns in a full cluster; the reproduction of 183 |
| D70 | Held | 20,000 at once; a history with `open_txns = 4` |
| D71 | Held | The check of security |
| D72 | Held | The check of security |
| D73 | Held | The check of security; a peer that shows another node's certificate |
| D74 | Held | The check of security |
| D75 | Held | The check of security; bug 44's reproduction |
| D76 | Held | Single checks of Redis; the reproductions of 33, 51 and 54 |
| D77 | Held | The check of security |
| D78 | **Broken** | Bug 222: it says "In doubt" of a cluster that commits; bug 246: it names no node. It answered within 1.2 s in the mixed histories |
| D79 | Held | A cut-off node; the reproductions of 74, 76 and 197 |
| D80 | Held | A killed `bench`, and one that cannot verify |
| D81 | Held | A Python history, the 6 mixed ones, and the replay. Bug 72, and finds 3 and 4, count under their own promises |
| D82 | **Broken** | Find 3. Held for `fork` and the child's ports, later cancels and Ctrl-Cs, and exit |

## Repeated at 02036d9
**64 promises held, and 28 were broken.** Of 221 jobs 203 passed, and 18 showed an open bug or a known difference from Redis. None of 14 histories, with about 470,000 acknowledged transactions, had a wrong answer or a lost write.
Of the first 100 bugs only 88 showed. Only these totals were saved: the verdict on each promise was lost with the machine.

## At 4fd519d
**63 promises held, and 29 are broken.** All 92 were checked. Of the broken ones, 27 showed here; 2 rest on an open bug that these runs did not show. Three are broken only by the new finds below: D16, D30 and D61.
None of 30 histories, with over 1.2 million acknowledged transactions, had a wrong answer or a lost write. Staged cases did: finds 1, 2 and 4, and bugs 101, 257, 25, 217, 239 and 247.

Every node was its own process, on one machine of 32 cores at a load of 45 to 142. The program and the Python package were release builds, and the Rust members test builds. Nothing ran on over 60 nodes.
*Held* means only that these runs saw no breach. Every open bug counts against a promise, but 256, which costs only time.

### New finds
The runs below found no new bug. Other testing of this commit found these four, and we saw each again with its own script. What that testing found later, bugs 277 and 278, is not counted. Finds 1 to 3 are now bugs 274 to 276, and find 4 is part of 259.

| | What | Breaks |
|--:|---|---|
| 1 | A script whose node was paused commits with its old time, after later writes, if its key is missing again by then. An id generator gave ids out twice, in 5 of 8 pauses | B2, B9, D16 |
| 2 | A backup holds keys that had expired before it began. `restore --overwrite` then deletes live keys of those names: 20 of 20 | D61 |
| 3 | Python's typed `set` commits a set of tuples that its own `get` cannot read. In a `Queue` it blocks all behind it | D41 |
| 4 | A restore drops a token's later use, if that comes in another cluster's backup from the previous release. The token gave the earlier reply, and then applied again | D30 |

### The runs
Most jobs ran twice: as they were written, and then as one run of 159. In that run 142 passed, 16 showed an open bug, and 1 gave no verdict. Eight more were added afterwards.
*Rude* clients send wide and long transactions, hang up, repeat tokens, and keep coming. The *hard* episodes have slow, hung and full disks, wrong clocks, old cluster files, and operators' commands that are killed or overlap.

| Run | Seeds | Acknowledged | Verdict |
|---|---|--:|---|
| `harbor-audit local --hard`, rude, on 3 nodes; on 5 with the library | 770094, 801094; 497898, 801898 | 249,364 | All kept |
| 5 nodes, 14 episodes, with queues, collectors, lockers and chasers | 770991, 801991 | 211,983 | All kept |
| 4 nodes, with the library and writes of 15 MB | 497008, 801008 | 66,351 | All kept |
| 9 nodes, crawling; 24 | 770222, 801222; 770682, 801682 | 117,050 | All kept |
| `harbor-audit remote`: 14 one-way or single-link cuts | 770359, 801359 | 110,748 | All kept |
| An upgrade from `86b2857`, and back | 497444, 875444, 801444 | 190,910 | All kept. The first **failed** by our mistake: the script expected format 26, and that release founds 27 |
| Mixed histories of Redis, Rust and Python clients on 4, 5 and 7 nodes, with a checker of our own | 875632, 801632, 411633, 801633, 875635, 801635 | 122,336 | Passed. A first start **failed** in our script, before any load |
| The same on 3 nodes, with short timeouts and 8 places; on 5, with a second fault on top of each | 411081, 801081; 801344 | 39,457 | Passed |
| Rust members; Python members | 497296, 801296; 497508, 801508 | 135,489 | Passed |
| Scans under churn and faults; a token's ten minutes; answers against Redis | 770536, 801536; two runs; 770264, 801264 | | Passed |
| Power cuts; rebuilds; restores beside slow bodies and turns; files replaced under a running node; damaged backups | | | Passed |
| Disks that are really full; a scrub under load | | | Passed. Each first **failed** by our mistake: one value was overwritten, which needed no more room; and we looked for the damage in the log, where `status` names it |
| `WATCH`, tokens, collections and walks across restores, flushes and changes of members | | | Passed twice. It first **failed** by our mistake: a connection that had dawdled in turn after turn was made to wait, as the manual says |
| Limits; the memory limit; single promises; security; hops; a holder of 20,000 objects | | | Passed |
| 3,000 `WATCH` loops on one key, four times | | | **Failed** three times: one loop failed twice. They share an event loop, so we count that under bug 186, and did not trace it |
| Open bugs, staged | | | **25, 70, 71, 72, 101, 102, 131, 154, 157, 168, 171, 186, 217, 221, 222, 233, 234, 239, 246, 247, 257, 258 and 270 showed,** and 237 in part. 250 did not. 47, 73, 172, 174, 220, 226, 232, 235, 240 and 256 were not staged |
| The first 100 bugs' reproductions: 101 scripts, and 24 in Rust | | | **88 shows.** That of 43 gave **no verdict** in two runs of three: it waits 10 s for two busy processors, and passes with a longer wait. The others pass |

The mixed histories had 213 faults of 15 kinds: kills, stops, wiped, rewound, damaged, hung, slow and full disks, pauses, three kinds of cut, blackouts, clocks two days out, and kills during backups. Each ends with f disks destroyed, and in each the checker saw a planted stale read.

Of the first 100, bugs 25, 70, 71 and 72 pass their first reproductions, and show in the cases that are left. Those of 47, 56, 73 and 98 to 100 were not run. The older reproductions need `harbor found`, which we add.
At first that made two of them **fail** by our mistake: we founded the emptied disk of bug 2, and did not found the nodes of bug 39.
Our first stagings of 237, 246 and 258 **failed** on a wrong packet filter. Bug 71 did not show from one node, and bug 258 not until its large write was sent again and again.

### The verdicts
| Id | Verdict | Evidence |
|---|---|---|
| B1 | **Broken** | Bug 101: an acknowledged write was lost. Otherwise held in 30 histories; the 9 mixed ones end with f disks destroyed |
| B2 | **Broken** | Bugs 101, 257; find 1. Otherwise held in the histories |
| B3 | **Broken** | Bugs 101, 257. Otherwise held in the histories |
| B4 | **Broken** | Bug 101. Otherwise held, under partitions, lost majorities and one-way cuts. Of 1,679 requests to cut-off Rust, Python and plain members, none was acknowledged during its cut |
| B5 | **Broken** | Bugs 70, 88, 154, 168, 221, 234, 246; and 73, 220, 226, 235, 237, 250, not seen here. Held in the histories |
| B6 | **Broken** | Bug 71: 5,214 and 7,032 aborts for 3,000 commits, on 3 and 6 undeclared keys from 12 nodes; and 73, not seen here. Held on one key, and for declared keys. 3,000 `WATCH` loops failed up to 3,000 times |
| B7 | Held | 1.1, 1.6 and 1.75 hops a move on 9, 24 and 60 nodes, and 59 to 86 messages a commit. Not checked at 600 |
| B8 | Held | 6 of 6, with 24,000 to 39,857 objects. All were taken within 0.7 s |
| B9 | **Broken** | Bugs 101, 257; find 1; and the lost writes of 235, not seen here. Otherwise held in the histories |
| B10 | **Broken** | Bug 101. Held in the hard histories, and the reproductions of 2 and 90 |
| D1 | Held | Disks wiped, rewound and damaged in the histories, in blackouts too; files replaced under running nodes |
| D2 | Held | 10 power cuts under load, on ext4. They model no disk cache |
| D3 | Held | The audit's relays; bug 5's reproduction |
| D4 | Held | The audit's 4 episodes with a stand-in |
| D5 | **Broken** | Bugs 88, 234, 246; and 235, not seen here. Held in every blackout of the histories |
| D6 | **Broken** | Bug 257: a node that was forced to start, and then written off, served old data on its own disk; and 235, not seen here. Held in the audit's blackouts, and the check of security |
| D7 | Held | The audit's 2 episodes of a wiped majority |
| D8 | Held | Damage under stopped nodes in the histories. A scrub under load found it on 2 disks of 5, and 2 others then went |
| D9 | Held | Disks that were really full, one and all three; `ENOSPC` in the hard and mixed histories |
| D10 | **Broken** | Bugs 101, 257; and 235, not seen here. Otherwise held in the histories |
| D11 | **Broken**, not seen here | Bug 250 is open. Held in the audit's changes of members, interrupted ones too, and in a `remove` beside two nodes that lose large packets |
| D12 | Held | 9 histories end on a bare majority; homes destroyed with their standbys. Bug 256 was not staged |
| D13 | Held | The check of security |
| D14 | Held | The check of security; single checks of Python |
| D15 | Held | Halts and closes in Python, also with the rest of the cluster gone |
| D16 | **Broken** | Find 1. Held in the histories, with scripts of 9,000 keys and blocks of 15 MB |
| D17 | Held | Every body of the mixed histories compared twin keys; Python bodies that sum a map; bodies beside 24 restores |
| D18 | **Broken** | Bugs 157, 270: a reading script waited 1.6 s for a writer. No read of the histories was stale. "Delays none" not checked |
| D19 | Held | 22,687 confirmed reads under faults |
| D20 | **Broken** | Bug 102 ended the process; and 47 and 240, not seen here. Held in the histories |
| D21 | Held | Over 12,000 refusals, and over 30,000 aborts |
| D22 | Held | Thousands of requests in doubt, and over 12,000 clients that hung up |
| D23 | Held | The audit's partitions and lulls; the cuts of the mixed histories; 13 kinds of request on a cut-off node, scans among them. The library's `scan` was not aimed at there |
| D24 | Held | Histories with clocks 2 days out, and with turns of 5 ms |
| D25 | Held | Scripts with undeclared keys, against Redis; the chasers |
| D26 | Held | Pipelines in the mixed histories, and against Redis |
| D27 | **Broken** | `LPOS` still refuses a `RANK` of -2^63, as the manual says; `SETRANGE` far beyond the limit has another error. Otherwise held, in 40,013 commands in RESP2 |
| D28 | Held | The lockers; 7 kinds of change on 5 kinds of key, restores among them; wrong clocks; watches of up to 590 s |
| D29 | Held | Single checks of Redis; bug 17's reproduction |
| D30 | **Broken** | Find 4. Held in the histories, through 24 restores, and in 6,850 replays over ten minutes and 79 faults |
| D31 | Held | Single checks of Redis and of Python |
| D32 | Held | No key came back after 9 kinds of look, `confirm` among them, with clocks 10 s apart. Expired keys were reclaimed |
| D33 | Held | 122 `KEYS` after a write elsewhere; the library's `scan` in the mixed histories |
| D34 | **Broken** | Bug 233. Held in 1,692 walks through Redis under churn and faults, in walks across changes of members, and in the library's |
| D35 | Held | 1,142 snapshots, and more in the mixed histories; the audit's listings. `SnapshotLost` was not counted apart |
| D36 | Held | 16 flushes under faults. An interrupted one said `UNKNOWN` |
| D37 | Held | 35,913 calls of the collectors; Python's maps and queues; collections that were renamed or deleted beside a restore |
| D38 | Held | The scans; single checks of Redis, with wrong clocks too |
| D39 | Held | Under faults, with wrong clocks, and through a backup |
| D40 | Held | The mixed histories; single checks of Python |
| D41 | **Broken** | Bugs 25, 102, 217, 239, 247; find 3; and 172, 174, 240, not seen here |
| D42 | Held | 57,678 calls under 35 faults, some of which panic, fail or are slow; the mixed histories. One that hangs for good not checked |
| D43 | Held | For bodies and callbacks |
| D44 | **Broken** | Bugs 72 (3 runs) and 154 (13 runs). The bound of 8 held in the histories |
| D45 | **Broken** | Bug 221: `UNKNOWN` with no fault, for 1 MB at 1.5 Mbit/s. Held for 2,000 clients, and 20,000 transactions at once |
| D46 | **Broken** | Bug 221; and 220, 234 in a running cluster, 237 and 250, not seen here. Held in the histories |
| D47 | Held | 13 kinds of request: 8.0 to 8.1 s |
| D48 | Held | Over 1,200 missed deadlines, none early or applied. On a cut-off node they were told within about 0.1 s. Not timed for procedures |
| D49 | **Broken** | Bugs 70, 131, 168, 186. In the calms of the histories, 2 failures at most |
| D50 | Held | A writer waited 0.26 s; a client that reconnects kept its place |
| D51 | Held | A body and a script. The median wait beside an endless script was 10 ms at most. The two milliseconds not timed |
| D52 | **Broken** | Bug 171: a slow hub under large writes kept its roles for all 15 s. With slow links, 6 of 6 handed over within 1.3 s |
| D53 | **Broken** | Bug 237, in part: commits paused for 7 s beside four sick nodes of nine, though no other refused. A dead link between hubs cost one pause of about 3 s |
| D54 | Held | The audit's rolling restarts, 3 upgrades, and stops in the mixed histories |
| D55 | Held | Over 61,000 pops; Python's waiters under faults |
| D56 | Held | The same; clients that hung up behind a pop |
| D57 | Held | Those pops, and 9,980 cancels |
| D58 | Held | Those pops; nodes that stop or are cut off |
| D59 | Held | 20 items ran 20 of 10,000 waiters. Beside 5,000 idle ones, another node sent 2 messages in 4 s |
| D60 | Held | In Rust and Python, under faults |
| D61 | **Broken** | Find 2. Otherwise held: 14 backups under faults were restored, and judged as reads of the mixed histories |
| D62 | Held | Those, each beside a killed one; the hard histories |
| D63 | Held | 80 damaged files, one over the limit, and one into a cluster with keys |
| D64 | Held | The hard histories; 24 restores beside slow bodies and turns; the reproductions of 7, 8, 21 and 89 |
| D65 | Held | 3 runs beside the real `86b2857`, with 20 faults each |
| D66 | **Broken**, not seen here | Bug 232 is open. Every check of the limits held |
| D67 | Held | The check of limits |
| D68 | Held | The check of limits; single checks of Redis; the limit on connections |
| D69 | Held | The check of the memory limit; bug 93's reproductions |
| D70 | Held | 20,000 at once; histories with `open_txns = 8` |
| D71 | Held | 924 writes by a viewer or a stranger, and other checks |
| D72 | Held | The check of security |
| D73 | Held | For clients. A node does not come up with another's certificate; a forged peer not checked |
| D74 | Held | The check of security |
| D75 | Held | The check of security; bug 44's reproduction |
| D76 | Held | Single checks of Redis; the reproductions of 33, 51 and 54 |
| D77 | Held | The check of security |
| D78 | **Broken** | Bug 222: it says "In doubt" of a cluster that commits; 246: it names no node; 258: it says that a cluster serves which commits nothing. It answered within 1.2 s in the mixed histories |
| D79 | **Broken** | Bug 258: `/ready` passed 12 times in half a minute with no commit. Held on cut-off nodes, and in the reproductions of 74 and 76 |
| D80 | Held | A killed `bench`, and one that cannot verify |
| D81 | Held | 2 Python histories, and the 9 mixed ones. Bug 72 and find 3 count under their own promises |
| D82 | Held | `fork` and the child's ports, early and later cancels, Ctrl-C, and exit |

## Repeated at e4d223f
**66 promises held, and 26 are broken,** each by an open bug in [the known issues](../README.md#known-issues) but D27, which has two small differences from Redis. Of the broken ones, 24 showed here. No new bug was found.
None of 15 histories, with 690,043 acknowledged transactions, had a wrong answer or a lost write. Staged cases still do: bugs 101, 257, 25, 217, 239 and 247.

These are the jobs of 4fd519d, run once with fresh seeds, at a load of 29 to 79. Of 167, 152 passed, 14 showed an open bug, and 1 gave no verdict. The scripts of the later finds were run besides.
The program and the Python package were release builds, and the Rust members test builds. Nothing ran on over 60 nodes, and what was not checked at 4fd519d was not checked here.

| Run | Seeds | Verdict |
|---|---|---|
| `harbor-audit local`: 3 and 5 nodes, rude and `--hard`; 5, 14 episodes; 4, with large writes; 9, crawling; 24 | 483094, 483898, 483991, 483008, 483222, 483682 | All kept: 345,838 acknowledged, and the longest wait was 8.3 s |
| One-way cuts; an upgrade from `86b2857`, and back | 483359, 483444 | All kept: 137,088 acknowledged |
| Mixed histories on 4, 5 and 7 nodes; with short timeouts; with overlapping faults | 483632, 483633, 483635, 483081, 483344 | Passed: 97,784 acknowledged, 123 faults |
| Rust members; Python members | 483296, 483508 | Passed: 109,333 commits |
| Scans; answers against Redis; a token's ten minutes; all the single checks | 483536, 483264 | Passed. So did 3,000 `WATCH` loops on one key, three times |
| The four finds at 4fd519d: bugs 274 to 276, and the rest of 259 | | None shows |
| The scripts of bugs 277 to 279, twice each | | None shows |
| Scripts that name a key by the time, which the first fix of 274 had slowed | | 30 clients took 0.37 s a call, with no retry. Twelve pipelines were answered within 15 s, as before that fix |
| A disk of an undone forced start rejoins (257), three times | | Passed |
| A backup by nodes whose clocks are 2 hours fast | | **Failed:** see D61 |
| Open bugs, staged | | **25, 70, 71, 72, 101, 102, 131, 154, 157, 168, 171, 186, 217, 221, 222, 233, 234, 239, 246, 247, 257, 258 and 270 showed,** and 237 in part: commits paused for 7 s, twice. 250 did not. 47, 73, 172, 174, 220, 226, 232, 235, 240 and 256 were not staged |
| The first 100 bugs' reproductions: 101 scripts, and 24 in Rust | | **88 shows.** That of 43 gave **no verdict,** twice, and again passes with a longer wait. The others pass. As before, 25, 70, 71 and 72 show in the cases that are left, and those of 47, 56, 73 and 98 to 100 were not run |

**Three verdicts have changed.** The other 89 stand.

| Id | Now | Why |
|---|---|---|
| D16 | Held | Bug 274 no longer shows: no id was given out twice, in 3 aimed pauses and 8 plain ones |
| D30 | Held | Bugs 259 and 277 no longer show, and 3,000 replays under 40 faults gave the first reply. If a restore meets two uses of one token, that may get an error in place of either reply. It did here, and did not apply again. The manual has always asked for unique tokens |
| D61 | Held | Bug 275 no longer shows: none of 20 keys went. But if a backup's node has a fast clock, `restore --overwrite` passes over a key that had expired by that clock, and leaves the cluster's value. The file still holds the key. We count that under D24's exception for expiry; it is a cost of [that fix](bugs/275-expired-key-in-a-backup-deletes-a-live-one.md), and the runbook now says so |

The 26 that are broken, with their open bugs:
- B1, B4 and B10 (101); B2 and B3 (101, 257); B9 and D10 (101, 235, 257); B5 (70, 73, 88, 154, 168, 220, 221, 226, 234, 235, 237, 246, 250); B6 (71, 73).
- D5 (88, 234, 235, 246); D6 (235, 257); D18 (157, 270); D20 (47, 102, 240); D27 (the `RANK` of `LPOS`, and an error of `SETRANGE`); D34 (233); D41 (25, 102, 172, 174, 217, 239, 240, 247); D44 (72, 154).
- D45 (221); D46 (220, 221, 234, 237, 250); D49 (70, 131, 168, 186); D52 (171); D53 (237); D78 (222, 246, 258); D79 (258).
- Not seen here: D11 (250); D66 (232).

Two small mends, of bugs 257 and 274, came after this check, in 5af36b9. They had a tester of their own.

### On 600 and 1,000 processes, at 5af36b9
Each workload ran once, with the seed and the options used at 0122f20. All verified, and no transaction failed except on nodes under a fault.

| Workload | Nodes | Transactions | Slowest other transaction around a fault |
|---|--:|--:|--:|
| `minority` | 600 | 76,337 | 1.6 s |
| `holder-fails` | 600 | 1,337,161 | 0.3 s |
| `role-fails` | 600 | 1,058,292 | 0.9 s |
| `shift-change`, `shift-peak` | 600 | 307,635 each | |
| `thousand` | 1,000 | 307,265 | |

## At c44b50fc, and with the tick
**No history had a wrong answer or a lost write.** One staged case has a stale read, as it has at `7147bca1`: [a removed node that is started again](#a-removed-node). No new bug was found.
These were test builds, which are optimized, on a machine with a load of 10 to 170. So the runs judge answers, and say little of waits. Nothing ran on over 40 nodes or on two machines.
No power was cut: a blackout kills every process, in one episode while all disks hang. A copy of the scripts that predate `harbor found` or the bound on growth was given those steps.

### What the documents promise, against `7147bca1`
| | Promise | Id |
|---|---|---|
| New | A node that is out of service runs nothing more of a connection that it finds closed. One that serves runs all that was sent | N1 |
| New | A salvage only reads, and its verdict says what the backup has | N2 |
| New | Growth past twice the smallest size is refused without the operator's word. A disk may be emptied when `status` says so | N3 |
| New | A stalled reader of the log stops no node. Names may have IPv6 addresses. A clock that is behind fails no certificate | N4 |
| Stronger | A typed `get` drops and changes nothing, and a `set` reads back equal. A change of type is declared | D41 |
| Withdrawn on purpose | `force-start`. Mixed formats, and the way back from an upgrade; disks and backups of formats 26 to 28 still open whole | D13, D65 |
| Weaker on purpose | An `add` needs every member. Past the bound, promise 1 rests on the operator's word | D11, B1 |
| Weaker on purpose | A paused Rust body keeps a thread, and beyond 4,096 of them others wait to start | D70 |
| Weaker | A removed node must not be started on its old disk, and counts against f on an empty one | B1, B10 |
| Weaker | A write-off holds for one start, which is the cost of [bug 355](bugs/355-remembered-write-off.md) | D6 |
| Reworded | Starting a node on an old or empty disk was "always safe", short of half the nodes. The runbook says to ask `status` first. The bound is the same | D10 |
| Reworded | Data needs memory "several times over", where it was "about three times" | |
| Open bugs that are listed as limits | 70, 131, 168 and 186 (`WATCH` loops); 88 and 234 (a majority that waits); 233 (names that collide); 102 (a type that never ends). Each still behaves as it did | B5, D5, D20, D34, D41, D46, D49 |

The shorter README dropped no promise: each is in `docs/` or the changelog. Its example still calls a `WATCH` loop one that "cannot lose for ever", with no word of the conditions.

### A removed node
Of four nodes, node 1 is down while node 3 is removed, and a write is acknowledged. All stop, and node 0's disk is put back. Nodes 0 and 1 start with the old cluster file, and so does node 3, on an empty disk. Node 2 is late.
**They serve, and a read misses the write,** though only one disk of three has failed. With the new file on nodes 0 and 1, they refuse. `7147bca1` does the same in both cases.

So the hole is old, and the condition is new. The promises of `7147bca1` made an exception only for a cluster that had grown. They did count a write-off against f.
Their runbook said to erase a removed machine's cluster file and never to use its id again, and the journal put its disk outside the promise. This case breaks those instructions, but no condition of that page.
It is a second place where promise 1 rests on the operator. `remove` said that such a node "may be stopped", and we changed that to an instruction.

### The runs at c44b50fc
| Run | Seeds | Verdict |
|---|---|---|
| `harbor-audit local`: 3 nodes, with rude clients; 4; 9, with the library; 5, `--hard` | 461403, 461404, 461409, 461405 | All kept: 186,406 acknowledged, and the longest wait was 8.9 s |
| Rust members; Python members; scans | 461445, 461415, 461425 | Passed: 58,485 commits, and 73 faults in all |
| One-way cuts | 461455 | Kept: 28,103 acknowledged |
| From `7147bca1` to format 29 under load, with three kills of all in the first start | 461465 | Kept: 28,235 acknowledged |
| Answers against Redis; limits; the memory limit; single checks of Redis and Python; a holder of 24,000 objects or more | 461435 | Passed |
| 3,000 `WATCH` loops on one key, twice | | **Failed** both times: one loop lost twice. That is limit 186 |
| Security | | **Failed** the same 2 checks as before, which ask more than D72 promises. Its check of D13 proves nothing, since the command has gone |
| The removed node, with all files old, and with one | | **Failed,** and passed: see above |
| 73 scripts of bugs 1 to 32, 40, 41, 50, 57, 65 and 74 to 97 | | **88 shows.** Those of 2, 3 and 4 were refused their growth, and pass with `--old-copies-destroyed`. That of 81 gave **no verdict:** a variable of ours made it run too long. In 51,000 writes its log stayed under 93 MB |
| Runs that never began | | Two audits had `library_node` in the wrong folder. Three scripts lacked `harbor found`, and one its arguments. Each was then run once, and is counted above |

### The runs with the tick
The build was `791d213f`, which has the day's later fixes, with the first form of the tick, before that was committed. `link_interval_ms` turned it on, and the hubs' counters show that it was at work.
They start again with each process, so the ticks below are a lower bound. The faults were kills, pauses, cuts, wipes, rewinds, blackouts, bad disks and changes of membership.

| Run | Tick | Seed | Ticks | Verdict |
|---|--:|---|--:|---|
| `harbor-audit local`: 3 nodes, with rude clients | 5 ms | 461603 | 5,217 | Kept: 58,637 acknowledged |
| 5 nodes, with the library, and eight hard episodes | 5 ms | 461605 | 3,689 | Kept: 99,100 |
| 5 nodes, with blocking pops | 20 ms | 461615 | 2,174 | Kept: 33,494 |
| 9 nodes, with the library, and partial partitions | 8 ms | 461609 | 23,009 | Kept: 99,221 |
| 40 nodes, 200 clients | 8 ms | 461640 | 29,324 | Kept: 95,096. The longest wait was 11.1 s |
| One-way cuts | 5 ms | 461655 | 39,325 | Kept: 86,727 |
| Rust members; Python members | 5 ms | 461645, 461625 | 11,749; 18,696 | Passed: 76,935 commits, and 34 faults |
| 66 scripts of bugs 1 to 38, 40 to 42, 45, 46, 50, 52, 57, 58, 61, 65, 69 to 72 and 81 | Default | | | None shows |

We also read the tick for a wait that never ends, and found none. A member sleeps for at most three ticks past its hub's last promise, by its own timer. A message that the hub holds has a time of its own, a tick and a half at most.
A tick renews no lease, a new view drops what was held as it always did, and a stop wakes the loop. A node that loses its role keeps the intervals that it last had, which costs only time.

### Verdicts
| Verdict | Ids |
|---|---|
| **Broken,** by the removed node, as the frozen list words them. Held under the conditions of `docs/promises.md` | B1, B2, B3, B9, B10, D10 |
| **Broken,** by a limit that showed | B5, D5 (88); D49 (186) |
| Still broken by an open bug or a limit, which was not staged | B6, D18, D20, D34, D41, D44, D45, D46, D52, D53, D66, D78, D79; D11 (250). D27's two small differences were not looked for |
| Withdrawn | D13; D65, whose successor held in one run |
| Not checked | B7, D59, D62 beyond the audit's backups, D63, D70 beyond 4,096 paused bodies; the second half of D30's ten minutes; a real loss of power for D2; N1 beyond the audit's hang-ups, N2, N3 but for its refusal, and N4; builds of one format mixed; every reproduction in Rust |
| Held, as far as these runs go | The rest |

## Repeated at 36d57543
**Every history kept every promise that the audit checks.** This build has the last fixes, and the tick's final form. The checker wrote none of them.
It was a test build, on one machine, with at most 9 nodes. The runs were short, and no power was cut. Each was `harbor-audit local --tick-ms`, run once. The ticks are a lower bound, as above.

| Nodes at first, and further clients | Episodes | Tick | Seed | Ticks | Acknowledged | Longest wait |
|---|---|--:|---|--:|--:|--:|
| 5, blocking pops | `minority`, `flurry`, `blackout`, `membership` | 5 ms | 461705 | 8,204 | 39,778 | 1.0 s |
| 3, quitters and repeaters | `blackout`, `old-files`, `partition`, `rolling` | 20 ms | 461703 | 3,674 | 19,427 | 8.2 s |
| 4, blocking pops | `hung-disks`, `blackout`, `interrupted-change` | 5 ms | 461704 | 10,244 | 68,207 | 0.8 s |
| 9, the library and long bodies | `minority`, `relay`, `stand-in`, `lull`, `dead-link` | 8 ms | 461709 | 93,925 | 59,982 | 7.8 s |
| 7, blocking pops, chasers and lockers | The default 19 | 5 ms | 461707 | 64,544 | 187,132 | 10.0 s |
| 3 | `blackout` thrice, `membership` twice, `old-files`, `majority-wiped` | 5 ms | 461713 | 3,851 | 22,617 | 8.1 s |

The audit allows a wait of 12 s: the published 8, and slack. We did not trace the one of 10.0 s.
The first try of 461709 **failed** before it had any load or fault, since we had put `library_node` in the wrong folder.

By hand, with no load and no tick: nine nodes of `7147bca1` were started on this build, and node 8 was twice put back to its disk from before that, the second time with nodes 0 and 1 down. Both times it joined, and counted on from the newest value.

Not repeated: the scripts of single bugs, Python's members, one-way cuts, and salvage. We read the fixes of bugs 333, 334 and 355, the stopwatch and the tick, which left [three suspicions](suspicions.md#from-the-reading-at-36d57543).

## At b845baa0, with the new data path, lending and guests
**No history had a lost write or a wrong answer.** The first runs found [bug 496](bugs/496-guest-stays-at-a-hung-disk.md). After its fix, five runs of six kept all that the audit checks, and one **failed** the limit on waiting.
The checker wrote that fix and the audit's guests, and nothing else of this build. These were test builds, on one busy machine, with at most 28 nodes. No power was cut.

### What is promised, beyond [the last list](#what-the-documents-promise-against-7147bca1)
| Id | Promise | Verdict |
|---|---|---|
| G1 | The five promises hold for guests, with the minority counted among the members. So do tokens, deadlines, snapshots and procedures | Held, in Rust and Python. Python has no procedures, and tells of no retries |
| G2 | If its hub dies, freezes, is cut off or has a disk that hangs, a guest's callers only see a delay | **Broken** by bug 496, and held since |
| G3 | A guest says `Unknown` only without a working cluster, or if its seat was lent again, or its cluster founded again | The same. The last two cases were not staged |
| G4 | A guest that is killed or frozen holds others up for about 200 ms, and ends no view | Nobody was refused for it. Neither time nor views were checked |
| G5 | Guests have collections, waiting, scans and backups, TLS and load balancers | Not checked |
| G6 | The first four promises, and limits on memory, hold against a hostile guest | Not checked |
| L1 | All promises hold while hubs write their members' files, if ext4 flushes the whole device | Held under kills, pauses, cuts and lost disks. **A loss of power, its main risk, was not checked** |

Two promises are weaker for guests, whose clocks count for more: D30, if the machine is paused, and D32, if the user may only read. [Bug 507](bugs/507-guest-outlives-a-rollback.md) lies outside promise 1.

| Verdict on the older ones | Ids |
|---|---|
| Held, as far as these runs go | B1 to B5, B9, B10; D1, D3 to D12, D16, D17, D21 to D24, D28, D30, D37, D40, D42, D44, D46, D49, D54 to D56, D61, D62, D64; and that a missed deadline is not early and changes nothing (D48) |
| **Broken,** by waits of 12.0 and 14.2 s | D47, as the frozen list words it. The lease of F21 may be renewed |
| Broken as before, and not staged | Those that [the last verdicts](#verdicts) name |
| **Newly broken** | B5, by [bug 506](bugs/506-bursts-collapse-between-near-sites.md), whose draw still collapses in the simulator |
| Not checked | The rest, with Python's members, one-way cuts, salvage, upgrades and the scripts of single bugs |

### The runs
Each was `harbor-audit local --lend --tick-ms T --cell-size C --guests G`, on nodes that embed the library, with Redis clients and Rust ones. Every second guest was in Python.
The counters are those of the processes that ran at the end, and so are lower bounds. A round is a hub's write for its members, and batches are the ring's, at any level.

| Build | Nodes; T, C, G | Episodes | Seed | Acknowledged; by guests | Ticks | Rounds | Batches | Handoffs | Longest wait | Verdict |
|---|---|---|---|--:|--:|--:|--:|--:|--:|---|
| f63e4190 | 9; 5, 3, 4 | 10 | 462101 | 78,263; 6,662 | 33,235 | 30,681 | 1,137 | 2,137 | 10.8 s | Kept |
| | 5; 5, 2, 4 | `--hard` | 462102 | 60,234; 15,736 | | | | | 8.3 s | **Failed** (1) |
| | 24; 7, 4, 6 | The default 19 | 462103 | 214,033; 16,719 | 25,937 | 27,123 | 3,699 | 18,314 | 12.0 s | **Failed** (2) |
| With the fix | 5; 5, 2, 4 | `--hard` | 462102 | 89,595; 25,342 | 9,260 | 7,581 | 2,492 | 927 | 9.1 s | Kept |
| | 7; 5, 2, 6 | Five of bad disks, and `stand-in` | 462105 | 126,392; 83,254 | | | | | 121 s | **Failed** (3) |
| **b845baa0** | 7; 5, 2, 6 | The same | 462105 | 72,566; 26,801 | 40,471 | 43,441 | 9,417 | 821 | 8.9 s | Kept |
| | 9; 5, 3, 4 | The default 19 | 462201 | 134,650; 15,082 | 25,951 | 23,962 | 6,504 | 9,709 | 10.1 s | Kept |
| | 5; 5, 2, 4 | `--hard` | 462203 | 58,316; 11,299 | 16,160 | 16,585 | 6,017 | 539 | 14.2 s | **Failed** (4) |
| | 18; 7, 3, 6 | 8 | 462204 | 85,455; 9,524 | 43,193 | 70,636 | 4,134 | 1,275 | 9.0 s | Kept |
| | 3 plain nodes with default settings; 6 guests | 10 | 462205 | 158,831; 80,106 | 0 | 0 | 5,719 | 2,455 | 8.6 s | Kept |
| | 6; 7, 2, 8 | 16 | 462206 | 59,580; 24,209 | 2,217 | 2,070 | 1,110 | 176 | 5.9 s | Kept |

1. Its history shows bug 496. But it ended, with no census, because **a Python guest vanished, which is unexplained.** That was 9 s into a freeze, and it said nothing, so we suspect a signal from outside.
   Twelve more such freezes ended none, nor did any other run. The audit now prints how a guest ended.
2. At a load of about 200, a `WATCH` had queued for 4 s when the majority was killed, and was refused 8 s later. That is 21 ms over the limit.
3. The audit's fault: its stand-in asked for the frozen node's guest port, and never started.
4. In `slow-start` the cluster took 13.3 s to serve. Members and guests alike held their requests, and then committed them. The audit excuses that wait for members, and not for guests.
   We think that it should, but have not loosened it unchecked. `scripts/audit.sh` does not combine the two.

Four earlier starts failed before any fault: in two, `library_node` opened no guest port, and in two the audit sent a guest a Redis command.
`harbor sim --guests` passed seeds 462000 to 462299.

### A reading of the ring
- **Patience cannot be put off for ever.** The wait's start is fixed, and both of its terms are bounded, by the turns under way and by the batch's size.
  When it ends, sound turns of the newer batches are called late too, and their objects take no more until they end. That costs time, but the stop that was passed over is served first.
- **`waits_for_verdict` loses no wake-up.** The turn is left in no queue, but every turn ahead readies it as it ends, a dropped one too. An extension passes its followers on. No turn ahead waits for it without a limit.
- With no site vertices, `Pace::new` counts the root's children as the cells of one site, and not of all. That only makes packets more frequent than it meant.
- `role:site` now strikes nobody where sites are near. The report says "no role", and the run still verifies.
- Stories on `cast::port` no longer have site vertices. Failures beside those are left to random runs, and to the few stories that set a distance.

We tried both rules on 72 simulated nodes, with 6,000 transactions a second on 40 hot objects among others, and a second stream on two hot objects of its own. All verified. Each cell is one seed's p99, in ms.

| Fault | First stream: 8820a6ab; now | Second: 8820a6ab; now |
|---|--:|--:|
| None | 24; 26 | 23; 27 |
| Six pauses of two nodes, for 90 ms | 84; 82 | 78; 60 |
| Three nodes slowed by 70 ms, thrice | 364; 360 | 348; 363 |

## At f00aefef
[Five histories](audit-runs.md#with-resizing-reading-on-and-sick-links) on 3 to 24 nodes had 352,343 acknowledged transactions, and no lost write or wrong answer. No power was cut, and all ran on one machine.

| Verdict | Promises |
|---|---|
| Held | B1 to B4, B9, B10, D1, D4 to D7, D9 to D12, D16, D21 to D24, D26 to D28, D37, D42, D46, D47, D49, D54 to D56, D58, D61, D62. And the same with ticks, lending and guests |
| Held, in the part that was checked | D3 (once all are up), D8 (no scrub), D18 (freshness), D20 (scripts' errors), D30 (for a minute or so), D33 (`KEYS`, `SCAN` and `DBSIZE`), D40 (no expiry), D48 (never early, and not applied), D53 (not timed), D57 (pops), D64 (no abort), D81 (guests only) |
| No breach seen, but [open bugs](../README.md#known-issues) break them | B5 (73), B6 (71), D44 (72, 154) |
| Gone with its command | D13 |
| Not checked | B7, B8, D2, D14, D15, D17, D19, D25, D29, D31, D32, D34 to D36, D38, D39, D41, D43, D45, D50 to D52, D59, D60, D63, D65 to D80, D82. Nor the new promise that no distant waiter starves |

**D5 promises less than it did.** Until a change of members has returned, an even cluster that loses f disks may need all its members to start. Bugs 246 and 670, which can stop a sound majority, were not staged.

### Beside the audit
These were throwaway scripts.

| Check | On earlier drafts | At f00aefef |
|---|---|---|
| Random commands on large sorted sets, sets and hashes, with `ZSCAN` and `DBSIZE`, against Redis | 45,537 were the same | 16,271 were the same |
| Scripts [read on](reading-on.md) along a chain of 400 accounts, beside transfers. Each sum must be exact, and a counter fresh | 22,116 were right, with 8 kills. In the first of two runs the script's kills missed | 19,491 were right, with 7 kills |
| Five nodes hold 200 MB, and a dead one is replaced. Once all are `up`, all are killed, and two lose their disks | | The successor was `catching-up` for 2.9 s. All was read back |
| Fresh seeds of the simulator: `--resizing` from 770000, and from 772000 that, the default and `--long-partitions` | All 2,500 passed | |

### What reading found
A draft of [resizing](resizing.md) **lost acknowledged writes,** which is bug 690. A successor said that it had caught up while old epochs were a disk short, and a healthy leaver that reported 3 ms late passed for dead. It was mended before it landed.
The reader took the case of bug 691 for harmless, and random runs showed otherwise.

No loss or wrong answer was found in reading on, the census, the claims of waiters, the ring's whole members, sorted sets' stale names, the higher k or the rules for sick links. Two small doubts are left, both untested:
- A write of small segments drops an error that follows some progress. Linux reports a timeout only once, so that one may go unnoted.
- A read that ends no frame counts as movement, even if it brought no byte of one.

## At 5f60ac33
Six recorded histories of mixed clients, on 3 to 7 nodes, had 194,063 commits and 74 faults. All held. The same checker had found none of the bugs that the fixes of expiry brought; reading did.

The testers' scripts for bugs 800 to 852, 856, 857, 859 to 862, 877, 884, 888, 891, 895, 900 and 904 to 907 showed only the open 830 to 834. Five could not set up:

| Bug | Why | A copy with another set-up |
|---|---|---|
| 806, 807 | The unsafe removal is refused | Passes |
| 850, 851 | They speak the protocol by hand, and a report has gained a field | Passes |
| 860, by a removal | It waits for more growth than a rewrite now takes | Passed at the fix, and was not run again |

## At e23fd59a
Five recorded histories on 4 to 7 nodes had 77,039 commits and 65 faults. Seven more runs cut the power in first starts, upgrades, restores and changes of size, damaged disks, and tried single promises. No check failed.
The checker was a tester's of the core. At 56840c1c it had shown the losses [1900](bugs/1900-disk-of-an-abandoned-history-overrules.md), [1901](bugs/1901-disk-from-a-later-view-is-admitted.md) and [1902](bugs/1902-old-copy-has-the-log-trimmed.md), by scripts that reading had led to.

That tester's list has 280 promises. No record showed a breach of the 117 that it checks: durability, serializability, tokens, expiry, waiting, listings, `WATCH`, and the operator's commands under faults. The other 163 were not checked, among them all those of security and of limits. [Open bugs](../README.md#known-issues) break some of either kind.

Of the testers' scripts for bugs 800 to 907, that of the open 886 shows. Those of 887 and 889 were not run. These others gave no plain pass:

| Bug | Why | A copy with another set-up |
|---|---|---|
| 803, by a power cut | Its drive is now too small to take the writes | Passes |
| 806, 807 | The unsafe removal is refused | Passed at 5f60ac33, and was not run again |
| 834, by placeholders | It shows: it leaps a day, and then waits 30 s, but placeholders now age only while nodes run | It waits for 12 minutes, and was not run again |
| 835, 838 | They go on with a connection that is now closed, or expect a refusal that now comes later | Not run again |
| 850 to 853, 855 | They speak the protocol by hand, and it has changed | Pass |
| 860, by a removal | It waits for more growth than a rewrite now takes | Not run again |
| 863, 865, 875 to 877 | They send passwords in the clear, which now needs `insecure` | Pass |

### Faults at full size
One run of `harbor bench` each, at full rate on 600 processes, and `thousand` on 1,000 with `--duration 10`. All verified, and no object was lost.
The machine was not quiet: compilers and other checks ran beside the first four. So the shares that were given up are not those of the faults alone, and we did not run 370d2925 beside them. `thousand` ran alone, and still gave up a third, where f00aefef had given up none on another machine. That was not traced.

| Workload | Transactions verified | Of the stream `plan`, not committed | Stolen, core-s |
|---|--:|--:|--:|
| `minority` | 76,646 | None | 13 |
| `role-fails` | 5,885,955 | 51% | 88 |
| `site-cut-off` | 5,018,999 | 30% | 66 |
| `blackout` | 2,701,875 | 39% | 74 |
| `holder-fails` | 6,102,040 | 40% | 25 |
| `thousand` | 2,393,164 | 34% | 102 |

## With stores, the feed and tables
No acknowledged write was lost, and no read was stale. Two wrong answers were found and fixed, both in what the feed and the JSON commands show: [2200](bugs/2200-feed-denies-an-expiry.md) and [2201](bugs/2201-json-key-that-finds-no-row.md).
These were optimized dev builds, on a busy machine. All checks but the audit are throwaway scripts.

### Stores
Eight Redis clients counted, appended to a list, and wrote values of up to 900 kB, while two more read the feed. After each episode of faults the list was compared with every reply.
Ten runs, on 3 to 12 processes, had the stores as of d5be7931, but for the changes of [the log's path](log-path.md). Two more, on 5 and 9, repeated the check with those and the last fixes of room, as of c3fc994c.
Together they had 304 episodes, 419,259 acknowledged writes, 88,238 reads and 634,352 lines of the feed. Over half of the episodes killed all nodes.

| Promise | Episodes | Seen |
|---|--:|---|
| A keeper, a hub or all nodes may be killed, frozen or stopped | 99 | Nothing lost. No damage was reported in a run of only such faults |
| Harm to a member's directory counts for it alone | 23 | A minority was emptied or put back, and nothing was lost |
| A minority's store may be deleted, put back, cut short or damaged, also under running nodes | 30 | Nothing lost |
| A write-off of such members starts the rest | 5 | It did, with nothing lost |
| A directory without its store never passes for an older state | 20 | With a majority's stores moved away or not named, the cluster refused. With them back it had everything |
| A majority's stores may be moved away and back under running nodes | 18 | Nothing lost |
| An old copy of a majority's stores is noticed, unless it is very recent | 10 | Copies that were 1,500 commits old were refused |
| Damage to a majority's stores gives no wrong answer | 18 | It refused 9 times, and otherwise had everything |
| Nodes move into, out of and between stores | 22 | Nothing lost. So too in two runs that began on b3ee2c13, and got stores one by one or all at once |
| Members are added, removed and replaced | 8 | Nothing lost |
| A backup has all that was acknowledged before it | 7 | Each was restored and compared |
| A salvage's verdict is true | 23 | The 10 that said `Complete` had everything, and the 8 that said `No gap` had a whole state. One said that writes were lost, and was not read. Two were given only stores, and refused. The script spoiled two |
| A store's space stays bounded | 9, of load alone | With large values, and members away for 9 s, their sizes rose and fell, with no trend in runs of up to four minutes. The largest had 259 MB, for nine members |
| The feed's prefixes and limits may change | 12 | See below |

- In six further runs, a majority's stores were harmed 11 times under running nodes, and all were then killed. The cluster refused twice, and otherwise had everything.
- Stores that were swapped between racks were refused. So were all directories that were put back beside a current store.
- `harbor-audit local --stores` kept every promise on 7 nodes in cells of 3, with a tick and five episodes of lost stores (seed 771810, 41,282 acknowledged), and with `--hard` on 6 (seed 240012, 57,909).

### The feed and tables
| Check | Seen |
|---|---|
| Each line of the feed above, against the list and the other reader | None missing, doubled or out of order. In one run readers paused, little was kept, and the prefix was unwatched for moments: they met 42 gaps, and none was silent |
| A copy of ten keys, kept through 13,839 random Redis commands on collections small and large | Equal to the cluster after each batch |
| 39 snapshots during `FLUSHALL`, some with a kill | Each was empty, or said that it broke off |
| 6,400 paged queries from Python, on indexes of awkward numbers, strings, bytes, times and lists | All as a sorted list gives them |
| Four Python guests that wrote a table 7,952 times, while an index was built 46 times, with four kills and four restores. This build had no stores | 460 indexes agreed with their rows. A copy from the feed agreed after each fault, and each restore was a gap |
| About 100 bad positions, flags, declarations, queries and paths of stores | None lost anything. The next list has what was unclear |

### Left as it is
- A salvage needs one data directory at least. Stores alone are refused, though they may hold every write.
- A `store` inside a `data_dir` is refused by its path, so a symbolic link gets past that. A `store` that is a file gets only "File exists".
- A query's value is not checked against the type of its field. `equal("1")` on an integer finds nothing, and a range below `"1"` finds every row.

**Not tried:** power cuts and full disks, which only the tests on FUSE have; more than 12 nodes; several machines; stores with TLS; tables from Rust, beyond the audit; Pydantic's models; scans by prefix.

## With repair, messages, pipes and rounds
10 January 2027, for what came after 682c3d09. No acknowledged write was lost, no read was stale, and no run failed. Reading found two wrong answers, both in [the import](records.md), and both are fixed.

There were two optimized dev builds, on a machine with a load of 100 to 260. The first was 76ff43b9. The second was 01b26618, merged with credit, the hubs' prefetching and rounds, as each then stood. All checks but the audit and the benchmark are throwaway scripts.

### What is newly promised
| Promise | Checked by | Seen |
|---|---|---|
| A member that has [repaired](repair.md) holds all that it may have acknowledged | The harm to repairs, and the audit | Held |
| Members of a store count unheard only beside a majority that was heard | The runs with stores, and reading | Held |
| A message is sent if and only if its transaction commits, once and in order. A subscriber misses none while its connection is open | The harm to repairs, and the audit's subscribers | Held |
| An archive restores the state of a moment. A restore of one prefix changes no other key | The archives | Held |
| A write that is refused for room is not applied | The full cluster | Held |
| Pipes and the sending thread keep a link's order, whichever end is killed or frozen | The second build's runs, whose nodes are neighbours | Held. Only the histories show it |
| Under rounds a transaction has 8 retries at most | The second build's runs | One at most, in the three benchmarks that we looked at |
| An export can be imported again. Bad lines are named, and nothing is written | 14 small files | **Failed** twice, as below |
| A [long read](tables.md) sees one state. A loaded table's indexes agree with its rows | Only reading | Nothing found |

### The runs
**The harm to repairs.** Six Redis clients ran a script that counts, writes up to 60 kB and publishes, while three subscribers checked each sequence.
In each episode the largest minority's disks were emptied, put back or damaged, or a store was erased. Soon after they started again, a donor was killed or frozen, or they were killed again, or all were. The next episode began as soon as all had caught up.

| Build | Nodes | Episodes | ... with a second failure before all were ready | Acknowledged | Messages heard |
|---|---|--:|--:|--:|--:|
| First | 3 | 48 | 35 | 64,730 | 185,144 |
| First | 7 | 27 | 20 | 34,084 | 98,589 |
| First | 9, with stores | 43 | 35 | 41,728 | 116,868 |
| Second | 9, with stores | 36 | 31 | 47,143 | 134,487 |

The second and fourth read the nodes' counts, which showed repairs, a few hurried checkpoints, and in the fourth adopted segments.

| Build | Run | Acknowledged |
|---|---|--:|
| First | The audit, `--hard --stores` with mirrors on 5 nodes, seed 62977 | 56,759 |
| First | ... with mirrors and twelve episodes on 3 and on 4, seed 44358 | 98,512 |
| Second | ... `--hard` with the library on 5, seed 860168 | 44,724 |
| Second | ... on 12 in cells of 4, with a tick, stores, guests and mirrors, seed 238917 | 141,284 |
| Second | ... on 24 with a tick and no stores, seed 57158 | 46,502 |
| First | `stores-lost` on 48 | 106,170 verified |
| Second | `role-fails` on 48 with no stores, at 2% of its rate | 188,152 verified |
| Second | `site-cut-off` on 48 and `storm-faults` on 36, with stores, at 2% | 196,118 verified |
| Second | `blackout` on 36, with stores and TLS, at 1% | 62,337 verified |

**The archives,** on both builds. 9,240 random commands changed, renamed, copied and flushed small and large collections in two databases, while nodes, all nodes and the follower were killed.
28 moments were restored by their times, over each other, and over half by a prefix. Each equalled what had been read at that moment, and left the other keys alone.

**The full cluster,** on the second build. 24 clients wrote up to 900 kB at a time to six nodes with a limit of 20 MB, through 20 kills and freezes. All 8,489 acknowledged writes were there, and none of the 13,592 that were refused.

### What reading found
- **A CSV file's first row of data could pass for its header.** An export of the values `a|b|c` and `d|e|f` was imported with bars as the delimiter: one row was dropped, the rest had wrong keys, and the command succeeded. With the fix, our seven exports came back whole.
  By our reading of it, a file with semicolons is now refused if its title and some row each have one comma.
- **An integer of over 64 bits in JSON passed as a float,** if no type said otherwise, and so lost its last digits. An import or a Redis command now refuses it, and a CSV cell that has one stays text. The test is `no_integer_is_rounded`.
- Nothing in repair, the counting of a store's members, adopted segments, the packed table, patches, pipes, proofs, credit or rounds.

### Tests that were changed
| Test | Verdict |
|---|---|
| Those listed [for repair](changed-tests.md#repair) | As strict. The story of damage to a repaired end of the log is gone, so only the model guards that rule |
| The bounds in `costs.rs` | **Weaker.** For a commit, syncs went from 0.03 to 0.058, bytes from 3,700 to 3,900, packets from 1.46 to 1.58, and wake-ups from 0.82 to 0.9. That is the price of [an epoch in each tick](steady-hubs.md) |
| `busy_hubs_fall_into_step_though_their_clocks_differ` | **A little weaker.** The bound is the same, but phases are compared within an eighth of a tick, and no longer a quarter. So hubs that are out of step pass by chance more often |
| `feeding_a_mirror_wrongly` | A little weaker: a subscriber may now catch a planted bug in the mirror's place |
| The test that a request for a cold object on the tour is parked | **Weaker,** with rounds: it holds only once the turn ahead is late |
| `a_proof_beside_writes_waits_only_for_older_epochs_and_for_a_sync_that_was_asked_for` | It has one more case, and demands a wait of 250 ms for 300. A proof that skips the wait would still fail it |
| The refusals of `SUBSCRIBE`, of a read of over 50,000 keys, and of JSON of another shape | They follow the new features, and are as strict |
| Three expected failures of room, Celery, and the audit with mirrors | Stricter |

**Not tried:** power cuts, several machines, over 48 nodes, the main job's rate, fresh seeds of the simulator, a peer of another user, Python, and stores with full disks.

### Repeated at 920d4146
That has both fixes, and rounds and credit as they landed. The audit kept every promise on 12 nodes in cells of 4, with a tick, stores, guests and mirrors (seed 239107, 96,299 acknowledged).
`failovers` on 36 with stores, at 4% of its rate, verified 261,861 transactions, with one retry at most. The harm to repairs lost none of 36,192 writes on 5 nodes, in 20 episodes.

The tick of 6 ms came after that, and was only read. It loosens the bounds in `costs.rs` again, to 0.073 syncs, 4,200 bytes, 1.88 packets and 1.07 wake-ups, and adds one on the simulated p99.

## With handovers, spreading and streams
10 January 2027, for what came after 331f7e90. No acknowledged write was lost, no read was stale, and nothing took effect twice. **Two runs failed,** since a restarted node did not become ready. That is mended.
Reading found two more bugs: [2260](bugs/2260-moment-in-a-flush-lacks-other-writes.md) and [2261](bugs/2261-keys-in-a-script-starts-a-backup-over.md).

These were optimized dev builds, on a machine with a load of 80 to 150, so the waits mean little. All checks but the audit and the simulator are throwaway scripts. To spread, the data needed only 1 MiB.

### What is newly promised
| Promise | Checked by | Seen |
|---|---|---|
| A [handover](handover.md) keeps promises 1 to 4, whatever fails in its midst | The histories, the audit, the simulator | Held |
| Data [spreads](spreading.md) under load, and follows changes of members | The same | No wrong answer. **Failed** to spread, or to get ready, beside frequent flushes, until 045fa2b2 |
| A flush is atomic. Others go on, see none of its keys, and keep what they write. Listings wait | The histories, a flush of 240,000 keys, the feed's copy | Held |
| A script's `KEYS` lists the keys of one state | The histories, and 14 cases, with `ONCE`, `WATCH`, `pcall` and other databases | Held |
| A stream's ids follow the commits. A reader misses nothing. A group delivers an entry as new once, and one worker finishes it | The histories, the audit | Held |
| Streams answer as Redis does | 373,964 random commands over three nodes, beside Redis, on streams of up to 2,644 entries | Equal. A first run stopped at errors that cut a group's name to 128 bytes, as Redis's do not |
| The feed has a stream's entries, and the writes during a flush | A copy, compared 2,502 times, 46 of them during a flush | Equal |
| [Stores](store-failover.md) open with prepared files, and a member finds its packs | The histories with stores. 46 faults struck while such files were there | Held |
| Pipes need no bell or checksum. Raft writes only the pages in use | Only the histories, and reading | Held |
| Nobody starves in [the lobby](peak-backlog.md) | Reading, and 300 seeds of `--arrivals`. Our real loads were far too small for it | Nothing found. It is served in order, and what passes it parks only for a hot object |
| A backup goes on through changes of view | Three of 100,000 keys, under writes and two such changes a second, each compared key by key | Held. **Failed** beside scripts that call `KEYS`: 2261 |
| An archive goes on through a flush | One, restored to its end and to the flush's midst | The end was equal. **The midst lacks others' writes:** 2260 |
| A restore of one prefix serves the other keys | One, beside two writers | They met no error, and lost nothing |

### The histories
Nine to seventeen Redis clients moved between all nodes. Four counted and added to a stream in one block, two read both, two worked the stream off in a group, and one followed it.
With *flushes*, four more grew five kinds of key in step in another database, which a fifth kept emptying. With *listings*, a script compared `KEYS` with a count.

Each episode stopped, killed or froze a role holder, or stopped a minority. In over half of them a second fault came within 250 ms of a stop: a kill of that node, of another or of all, a freeze, or a minority's emptied disks.
The first build was ac80e96a, and the fourth had a branch up to 963d1d6b, which landed as 1bd51c2e.

| Build | Nodes | With | Episodes | Acknowledged | Verdict |
|---|--:|---|--:|--:|---|
| First | 5 | flushes, listings | 5 | 3,242 | Kept |
| First | 7 | spreading, stores, flushes, listings | 12 | 14,991 | **Failed:** three nodes not ready in 90 s |
| First | 5 and 3 | spreading, flushes | 33 | 29,282 | Kept |
| First | 12 | spreading, stores, a tick | 14 | 14,725 | Kept |
| 44a5dffb | 9 | spreading, stores, a tick, flushes | 60 | 101,424 | **Failed:** one node not ready in 90 s |
| 44a5dffb | 24 | stores, a tick, listings | 61 | 46,344 | Kept |
| 44a5dffb | 5 | flushes | 59 | 75,427 | Kept |
| 44a5dffb | 48 | spreading, stores, a tick | 28 | 32,928 | Kept |
| 963d1d6b | 5 | flushes, all keys watched, and a salvage at the end | 39 | 75,357 | Kept |
| 42c9da12 | 24 | spreading, stores, values of 150 kB, a salvage | 12 | 38,368 | Kept |
| 42c9da12 | 24 | stores, a tick, such values, all keys watched | 45 | 27,361 | Kept |
| 243c3007 | 7 | The first failure's run again, with the fix | 29 | 84,345 | Kept. Always ready within 5 s |
| 243c3007 | 9 | The second's | 43 | 120,504 | Kept. Always ready within 11 s |

Both failed runs had every answer right. Each flush or listing took a view, which began anew the calm that the next move of tables waits for. No client got `-UNKNOWN` in the replies that we looked at; those in doubt had lost their connections.

The audit has no flag for spreading, so a copy of it set `spread_mb` in place of `cell_size`. At 44a5dffb it kept every promise on 9 nodes with stores and changes of members (seed 582401, 37,589 acknowledged),
and on 5 with the library, streams, a mirror and guests (seed 110791, 26,182). Two more runs did not start, by our mistakes in setting them up.

At 44a5dffb, 3,060 fresh seeds of the simulator passed: 1,200 with `--handovers`, 600 plain, 500 with `--resizing`, 400 with `--feed`, 300 with `--arrivals` and 60 with streams. Our time limit cut off a first run of those 1,200.

### Tests that were changed
| Test | Verdict |
|---|---|
| `a_holder_keeps_its_neighbours_out_...` | **Weaker.** It demanded one retry, and now allows two in 8 of 12 seeds. That is justified: 331f7e90 loses the same race in 10 of 48 seeds, so the first form held by chance. The new build loses 5 of 12, which may be chance too |
| `a_node_that_stops_in_a_flush_...` | Weaker, as it must be: no transaction is held up by then. The four other tests of `api/flush.rs` make the same demands before the flush commits |
| `the_tour_keeps_its_objects_from_all_but_the_overdue` | Gone with that rule. A round and a leg may now share an object, and only speed rests on that |
| `bug_1030_...`, `a_cluster_that_has_just_become_even_...` | As strict. A change of shards needs no room now, and the rewrite still has a case |
| `epochs_of_three_memberships_...`, and two stories of long changes in `found_at_random.rs` | As strict. They have more data, or wait for the old view's end, to reach the same state |
| The bounds on a leg and on the window's stretch, the count in `a_storm_visits_each_member_...`, the refusals of `XADD`, and `CLIENT INFO` | They follow the new behaviour, and are as strict |
| `costs.rs`, the guests' random runs, and keepers that open with spare files | Stricter |
| `acknowledging_before_the_recovery_point`, which is new | Lax: any failure passes for catching that planted bug |

**Not tried:** power cuts and full disks, partial partitions on real processes, several machines, over 48 nodes, large data, the main job's rate, a memory limit with spreading, TLS, and Python's streams.
A backup that began during a flush had the right keys, but its writer went on, so we could not compare its values.

### Repeated at f52bcaeb
That has the code of 243c3007, on which the last two histories ran. The audit kept every promise on 5 nodes with spreading, stores, streams and a mirror (seed 247124, 17,979 acknowledged).
A run on 7 with `--large 1` (seed 897127) has **no verdict:** our limit of 330 s ended it before its check. Its rolling restart was slow, since each node took 17 to 26 s to get its tables back.

## The last check of the round
10 January 2027, for 46a7d4b4 and all that came after it. The last code is bcdfe1df. **On that, no history had a lost write or a wrong answer.** Eight of 20,000 seeds failed, and one audit: all for time or for space.
One loss came and went within the hour, and [this check missed it](#what-reading-found).

### The seeds, written down beforehand
None of these had been run when this was written. The first 2,000 run early, to find trouble while it can be fixed. The other 20,000 run once, on the last code.

| `harbor sim` | Early: from | So many | Last: from | So many |
|---|--:|--:|--:|--:|
| With no flag | 7200000300 | 400 | 7300000000 | 5,000 |
| `--handovers` | 7201000300 | 250 | 7301000000 | 2,500 |
| `--long-partitions` | 7202000350 | 150 | 7302000000 | 1,500 |
| `--stand-ins` | 7203000350 | 150 | 7303000000 | 1,500 |
| `--hung-disks` | 7204000350 | 150 | 7304000000 | 1,500 |
| `--waiting` | 7205000350 | 150 | 7305000000 | 1,500 |
| `--resizing` | 7206000350 | 150 | 7306000000 | 1,500 |
| `--feed` | 7207000350 | 150 | 7307000000 | 1,500 |
| `--guests` | 7208000350 | 150 | 7308000000 | 1,500 |
| `--collections` | 7209000380 | 200 | 7309000000 | 1,000 |
| `--arrivals` | 7210000350 | 100 | 7310000000 | 1,000 |

Beside those, the last code gets 200 runs of `random::wear` from 7311000000, and 100 draws of `--stability` from 7312000000.

### The early seeds
At 46a7d4b4, 1,999 passed. **One never ended,** with `--handovers`: [bug 2460](bugs/2460-rival-scheduler-drops-runs-for-ever.md), which needs a rival scheduler, and is fixed.
A seed took 0.2 to 1.6 s of a core, by its kind. One in a thousand draws 600 nodes, and none of these did.

### The reproductions of earlier bugs
Testers left scripts for 208 bugs, which are not in this repository. We ran the 227 in Python on 46a7d4b4. Three showed their bug:

| Bug | Why |
|---|---|
| [88](bugs/88-wrong-cause-and-cure.md) | It is a known issue |
| 834 | The script moves the clocks on, in place of waiting, and no clock ends a placeholder any more. When we had it wait, all were gone after 562 s |
| 879 | Its children were frozen for 20 s, while the machine had no memory left and all stood still. We ran it again, and the six others that had no verdict then. None showed |

These no longer fit the program. Each bug's file names further tests.

| Bug | What has changed | In its place |
|---|---|---|
| 2 | `add` refuses such growth | `an_emptied_founder_founds_nothing_with_an_old_file_or_an_unfinished_one` |
| 3 | The same | `an_old_disk_waits_for_the_joiners_of_its_file` |
| 4 | The same | `an_id_is_not_used_again_so_an_old_log_is_right_to_ignore_it` |
| 85 | The rules for `add` | `a_member_that_the_file_still_calls_a_joiner_can_be_written_off` |
| 803, one of two | Its drive is so small that writes are refused | With a larger one it passes |
| 806 | `remove` is refused with so few nodes up | `a_removed_node_does_not_help_a_member_that_missed_its_removal_to_start` |
| 807 | Its `add` does not go through | `an_evicted_node_that_boots_does_not_help_old_disks_to_start` |
| 835 | A refused connection is closed | With a new connection, both scripts pass |
| 838 | A `WATCH` that fails is answered `OK` | `a_watch_that_fails_spoils_no_block_of_the_next_user_of_its_connection` |
| 850, 851, 852 | They speak the guests' protocol of format 29 | `a_hub_takes_no_bad_object_from_a_guest_and_no_write_to_its_own_keys`, and `api/bad_objects/tests.rs` |
| 853 | The same | `a_guest_that_has_gone_holds_nobody_up_whatever_it_said_of_its_link` |
| 855 | The same | `small_objects_take_a_guest_no_further_past_the_ceiling_than_large_ones` |
| 860, one of two | The removal ends before it can be interrupted | `bug_860_power_cuts_within_a_rewrite_do_not_raise_its_peak` |
| 880, one of two | Its cluster file is refused, and it is of lending, which is gone | `a_child_loses_what_is_withheld_and_nothing_that_has_since_taken_a_number` |

These had no verdict for other reasons.

| Bug | Why | In its place |
|---|---|---|
| 43 | Its 48 scripts on two cores outlast its wait of 10 s | With 60 s it passes, on c553d234 |
| 809, 810 | They need User-Mode Linux | `a_write_outlasts_defragmenting_and_a_power_cut_though_fsync_commits_no_move`, `a_write_that_makes_a_segment_grow_outlasts_a_power_cut_though_its_files_syncs_flush_nothing` |
| 887 | It needs 300 nodes, and met the lack of memory | `slow_handshakes_after_the_restart_of_a_rack_are_no_partition` |

We did not run the 25 in Rust, which were written for the insides of 86b2857, nor the five checks by hand. The tests that their bugs name stand in for them.

Twelve later scripts all passed at 46a7d4b4. They are of a Java client's close under TLS, lost last replies, shared disks, a hub that pauses, a storm of TLS callers, small writes beside large reads, memory as sizes change,
Django's `clear()`, writes that were refused with room to spare (two), the pause of an `add`, and that of a rolling restart. We left the one that loads gigabytes to [the check of large data](spreading.md).

### The histories before the last code
These were optimized dev builds, or release builds with no link-time optimization, at a load of 60 to 120. All but the benchmark are throwaway scripts, each in a network namespace of its own.

- *The ledger:* Redis clients count, append and write or delete a value in one script, and read the count with a value. Every reply must fit the final list, in real time too. At the end all nodes are killed, and a minority's directories erased.
- *Streams:* seven Python guests add, follow, and work a group off, and some are killed. *Tables:* Python guests change and query their rows, undo alternatives, and compare each answer with a model. *Appends:* 48 connections send plain `XADD` in two databases, and some hang up.
- *Mixed:* Rust and Python members and guests, and Redis clients, share keys. A checker looks for cycles.
- *States:* one writer's steps determine the state. Backups begin during a flush, and an archive is restored to moments in flushes and in restores of one prefix.

| Build | Nodes | Aimed at | Faults | Acknowledged | Verdict |
|---|--:|---|--:|--:|---|
| 46a7d4b4 | 48 | The lobby: bursts of 38,000, a fifth with short deadlines, in the benchmark. The logs show that it was used | 5 | 197,781 | Kept |
| 46a7d4b4 | 5 | TLS and partial partitions | 7 | 5,239 | Kept. Our storm of callers had crashed |
| 46a7d4b4 | 7 | The same with that storm on all four ports, stores, spreading and a memory limit | 6 | 2,560 | Kept. 3,526 were refused, and none of them applied |
| ee666883 | 9 | Partial partitions, spreading, a memory limit and streams | 6 | 5,196 | Kept, with 13,425 entries |
| 46a7d4b4 | 5 | Streams under TLS | 17 | 4,949 | Kept, with 27,801 entries |
| 46a7d4b4, ee666883 | 7, 9 | Mixed, with stores, and partial, one-way and lossy links | 25 | 20,306 | Kept |
| ee666883 | 5, 5 | Mixed, with very short timeouts; with values of up to 1 MB | 18 | 50,157 | Kept. Two long reads had 9 and 13 retries, during faults |
| ee666883 | 7 | An upgrade from b3ee2c13, which was killed under load | 6 | 6,193 | Kept |
| 254f6e77, b2de5c67 | 3, 5 | Tables and appends | 20 | 9,143 | Kept, with 11,319 changes of tables and 160,345 appends |
| 46a7d4b4 | 3 | 18 states | 1 | 892 | **Failed** in 11: bug 2260. The six backups were right |
| ee666883, db62271c, b2de5c67 | 3, 5, 3 | 46 states. The second run had a partial partition | 3 | 4,497 | Kept |

The commit db62271c was 5328e243 with a first fix of 2460.

**Full disks.** Each rack had an ext4 of its own, and the load was the ledger.

| Nodes, disks | With | Verdict |
|---|---|---|
| 6, 256 MiB | Stores. Another program fills one disk | Kept |
| 9, 160 MiB | Stores. It fills one disk or all, eleven times | Kept. Nodes stopped, and started again with room |
| The same, earlier | | **Failed:** after the eighth, one store's three nodes did not start again. Our script erased the evidence. It looks like the next row |
| 6, 128 MiB, twice | Stores and spreading. Harbor's own writes fill them | **Failed** twice: the fourth restart of one node stopped all. [Bug 1743](bugs/1743-restart-fills-disks-that-refuse-writes.md), which is wider than we knew |
| The same, with 64 MiB to give back | | **Failed** at the second restart. With that room it started, and had lost nothing |
| 6, 128 MiB; 6, 400 MiB | Stores, and no spreading | Kept, through 11 and 8 faults |
| 6, 128 MiB | Neither | Kept, through 10 |
| 6, 900 MiB | Stores and spreading, with 477 MiB of data | Every answer was right, and no node stopped. But it **failed** our limit of 50 s for catching up, twice. The first took 63 s |

### What reading found
Nothing, and that was wrong. Another reader found [bug 2500](bugs/2500-writers-of-a-table-undo-each-others-entries.md) in the index changes that are put off, which we had read and passed.
Our history of tables had passed it too, since all its tables had two indexes, and it never listed the rows by key. With no index and that check it fails at 239dd9ef, and passes with the fix.

We read the changes to TLS, to the lines for large work, to backups in instalments, to restores of one prefix and to the logging of watched values, and most of spreading.
Of what came after 46a7d4b4 we read the fixes of 2260, 2390, 2400, 1725, 1944 and 2430, the reason of a restore's view, the log's stretches, convoys, index changes that are put off, standing queues and laggards.

### The 20,000 seeds
They ran on a release build with no link-time optimization, and took 5.8 hours of a core. Eleven drew 600 nodes. **19,992 passed.** No failure was a loss or a wrong answer.
The build was c553d234, which differs from the last code only in how the real driver opens files. The 5,782 that had begun before the fix of 2500 ran again on it, with the same verdicts.

| Seed | Failure | At 46a7d4b4 | Why |
|---|---|---|---|
| 7301001084, `--handovers` | A script got the error of the time limit | Not run | That limit was 175 ms, and the script slept for its time: [bug 2050](bugs/2050-script-outwaits-a-short-time-limit.md) |
| 7307000490, `--feed` | The log was over its budget | Fails | [Bug 2461](bugs/2461-log-is-not-trimmed-after-hung-homes.md), which is new |
| 7306000984 and 7306001156, `--resizing` | The same | Fails; passes | The log's start lagged after changes of members. **Not traced,** and filed with 2461 |
| 7307000792, `--feed`; 7302000650, `--long-partitions` | No transaction ended for too long, with over 200 open | Both fail | The scheduler was `naive`, which promises no end. With `rounds` the first passes, and the second had no verdict in three minutes. We did not read their traces |
| 7307001069, `--feed` | The same, with two open and no fault | Fails | A window of 2.6 KB kept the only link full all through the run, and one fetch took 6 s. Work was still moving. The scheduler was `fifo`, and with `rounds` it passes |
| 7307001447, `--feed` | The last snapshot did not end in time | Passes | A window of 2.7 KB, a round trip of 73 ms, and eleven hubs. We think that it was only slow, but **did not trace it** |

All 200 runs of `wear` passed. Of the 100 draws of `--stability`, 12 failed, and 5 of those collapsed. None was wrong, and all 12 fail at 46a7d4b4 too: [bug 73](bugs/73-long-waits-after-a-disturbance.md).

### The histories on the last code
These were optimized dev builds, at a load of 30 to 300. Between the two builds came only the fixes of 2500 and 229.

| Run | Nodes | Acknowledged at 239dd9ef | At bcdfe1df | Verdict |
|---|--:|--:|--:|---|
| The audit, `--hard`, with the library, loads and rude clients | 5 | 45,189 | 39,308 | **Failed** its 12 s at first: [bug 2462](bugs/2462-slow-script-waits-out-a-hung-disk.md). Kept on the last, with another seed |
| ... with eight hung disks, to repeat that | 5 | | 32,900 | **Failed** the same way, once |
| The audit's usual episodes, with streams, queues and collections | 5; 4 | 204,595 | 166,030 | Kept |
| ... with stores, a tick, guests and a mirror | 12 | 76,326 | 112,914 | Kept |
| ... with a tick, and a stand-in | 24 | 52,866 | | Kept |
| The lobby, in a release build | 48 | 206,064 | | Kept |
| Mixed, with stores and every fault | 9 | 22,567 | 19,921 | Kept |
| Mixed, with very short timeouts | 5 | 35,745 | 25,589 | Kept. On the last, nine bodies had over 8 retries, all during faults |
| Mixed, with bursts of thousands | 12 | 19,169 | | Kept |
| TLS with a storm of callers, partial partitions, stores, spreading, a memory limit and streams | 7 | 12,053 | 6,655 | Kept |
| Tables with no index, and with one | 3 | 12,673 | 24,839 | **Failed** at first: bug 2500. Kept on the last |
| Tables, appends and streams, with partitions | 5 | No verdict | 4,179 in the ledger | Kept, with 7,008 changes of tables, 102,339 appends and 49,674 entries. Our script had crashed the first time |
| States, beside a partial partition | 5 | 18 states | 14 | Kept. A last `FLUSHALL` left no part behind |
| An upgrade from b3ee2c13, which was killed under load | 7 | 11,858 | 8,215 | Kept |
| Full disks with stores | 6 | 1,771 | | Kept |
| ... and spreading | 6 | 1,298 | | **Failed** as before: bug 1743. With room it had everything |

The 86 scripts of 74 earlier losses and wrong answers ran again, on c553d234, with the results of 46a7d4b4. That of 824 at first had no verdict, since its client fell behind, and passed on a quieter machine.

**Older data and programs,** at bcdfe1df.
- All 22 stored clusters of formats 26 to 30 gave their manifests' answers: at the first start, after a kill, and from a backup in another cluster. The five stored backups were restored. We left their typed values to `old_directories.rs`.
- Of b3ee2c13, the 6 Rust examples of its README and guides ran unchanged, and the 22 of its rustdoc. So did its README's Redis example, its three Redis programs in Python, and its port in both languages.
  Its Python tests, which run its documents' examples, gave 250 passes and the one expected failure. We gave one fragment of a guide its `use` and its end. We did not run its Java example.

**On separate machines,** at the main job's rate, [another of us cut the power](twelve-machines.md#power-cuts) of one machine, five and all twelve, and [cut a site off](twelve-machines.md#a-site-that-is-cut-off). We read the method, and ran none of it.
That was at 46a7d4b4, and again at 239dd9ef, whose core is the last code's. Every history verified, with 6 to 14 million transactions each. Three things weaken that.
- A control that skips its syncs lost nothing in two tries of three. So **only one run shows that the syncs are in place:** the one in which all froze before the cut, where the same control was refused.
- The build was patched to send the log through the page cache, since those cuts keep direct writes. The usual path never lost its power there.
- *Verified* is not *served*. When five machines were cut, 770,000 and 1.7 million transactions were given up, and 11 to 22% when a site was.

### The verdicts
The ids are those of [the list](promises-list.md). *Held* means only that no run showed a breach.

| Verdict | Ids |
|---|---|
| Held in these histories | B1 to B4, B9, B10; D1, D3, D4, D6, D10, D12, D16 to D18, D21, D23, D24, D28, D32, D33, D35, D37, D38, D40, D46, D48, D54 to D57, D60, D61, D64, D81; G1, G2; S1, S3, H1, H4, K1, E1, E2, A1 to A4, T1, T2, X1, X2, U1, U2 |
| Held on twelve machines, as far as those cuts go, and in two reproductions | D2 |
| Held on 48 nodes, at 1.6 links a move, and with a paused minority that held 16,500 objects | B7, B8 |
| No history was aimed at them. The testers' scripts and b3ee2c13's tests touch most, and showed no breach | D7, D14, D15, D19, D25, D27, D29, D31, D39, D43, D45, D58, D59, D63, D66 to D68, D70, D71, D73, D75 to D79, D82; N2 to N4; G3 to G5; H2, K2 |
| Not checked, and left to the project's tests | D50, D72, D80, T3 |
| **Broken here** | D9 and S2, by 1743. D47's 8 s on a running node, by 2462. D51, by 2050. D5, by 88 |
| **Broken by known issues** that these runs did not meet, and otherwise held | B5 and D44 (72, 73, 901, 1218, 1610, 1764, 1965); B6 (1631); D8 (1557); D11 (1081, 1945); D20 and D41 (102, 332); D22 and D26 (1553, 1621); D30 (1559, 1762); D34 (233); D42 (1217); D49 (131, 1622, 1625); D52 (171); D53 (1219); D69 and H3 (1228); D74 (1651); N1 (1316); G6 (1970); H5 (1971, 1985) |
| Withdrawn, or replaced | D13, D36, D62, L1. Of D65 only U1 is left |

[Bug 1557](bugs/1557-disks-that-look-sound.md) also limits B1 and B10, where disks are put back in a way that no design can notice.

**Not tried by this check:** over 48 processes, the main job's rate, several machines, data of over 500 MiB, power cuts beyond the reproductions, and a salvage.

## At 4d2deb90, before the next round's fixes
Three testers read the code and then aimed at it, with unchanged programs as separate processes. **They found 16 new bugs:** 6 in the core, 3 in bodies over collections, and 7 in the operator's tools.
The first of them also recorded histories. Those had **no lost write, stale read, double effect or lost wake-up,** and the core's six bugs are all stalls.

There were 27 runs of 3 to 20 nodes, with 930,865 commits, 181 faults and 384 views. The clients were Rust and Python members and guests, and Redis connections.

| Faults | How many |
|---|--:|
| Under a flood of requests. Only 5 found any in the lobby | 42 |
| A home and its standby lost, on slow disks | 33 |
| A second process under a node's id | 29 |
| Handovers and orders to the feed, most with a second fault | 26 |
| Crash loops, with 525 restarts in all | 19 |
| Flushes, backups, kills of every node, and others | 32 |

In one run two Redis workers hung, on connections to machines that had been replaced with no reset. That was the harness, which then got TCP keepalive, and the run's history had no anomaly. The checker caught all 16 mistakes that were planted in two of the records.

| Promises | Verdict |
|---|---|
| Durability, one order, exactly one effect, and honest errors | Held in these histories. 17,744 writes with no certain answer were each applied once, and none of 202,449 that missed a deadline was |
| Waiting, deadlines, tokens, snapshots, scans, procedures, flushes and backups | Held in these histories |
| The death of a guest or a plain member pauses nobody else, and a handover only briefly | **Broken** by [4110](bugs/4110-standstill-outlives-its-asker.md). Otherwise 13,304 guests died with no goodbye, and each one's write counted once |
| In a rebuild, only those wait who want the lost shard | **Broken** by [4111](bugs/4111-missed-deadlines-keep-their-places.md), [4112](bugs/4112-new-guest-waits-for-the-markers-shard.md), [4113](bugs/4113-reservations-pass-a-rebuild.md) and [4115](bugs/4115-standstill-waits-for-a-rebuild.md). Every rebuild ended by itself, with the right data |
| A node that can commit says that it is ready, and its subscribers miss nothing | **Broken** by [4114](bugs/4114-long-rebuild-makes-all-unready.md) |
| The bounds on retries and on overtaking; reads of any size; streams, tables and the feed's completeness | **Broken** by bugs that were known, though these histories did not meet them. Away from a fault, no call had over 6 retries |

**Not tried by these histories:** TLS, wrong clocks, changes of members, real power cuts, and most promises of the operator's tools, of security and of speed.

## The testers of the fixes since 4d2deb90
Each read one group of fixes, and tried it on real processes. They used optimized development builds.

| Part | New bugs | Of those, brought in by the fixes | What held |
|---|--:|--:|---|
| Streams, loads and imports | 6 | 5 | Imports and loads under kills; backups of spoiled streams |
| Stores and placement | 3 | 1 | 269 rounds that killed all nodes, with 20 upgrades; 13 runs near the memory limit |
| Archives and salvage | 5 | 3 | 5,145 commits of the feed with no false gap; every salvage that said `Complete` |
| Tables, messages and the Redis port | 7 | 3 | No message lost or doubled through 44 faults; ten builders killed |
| Room on disk | 3 | 3 | On ext4 with 154 MiB free and 40 MiB of data, 1,815 MiB of overwrites and 28 restarts stopped no node. But only 0.02 MiB were free at the worst |
| The late fixes to tables, the feed, archives and the Redis port | 3 | 2 | 134,700 commits as 60 readers saw them through kills and pauses; 64 senders that closed at once |
| The late fixes to the core | 1 | 0 | 15 recorded runs with 152,147 commits and 177 faults; a sixteenth went unchecked, since its harness failed |

Of these 28, all are mended but [4027](bugs/4027-preferred-nodes-never-give-way.md), [4139](bugs/4139-respelled-value-is-not-found.md) and [4140](bugs/4140-older-programs-undo-a-rebuild.md). More than half came from the fixes themselves.
Most new tests of the fixes to imports, archives, tables, the feed and the Redis port were not run against the old code. The scripts that first showed those bugs were.
