# The audit's runs

This is the evidence for [our audit](audit.md), which has the method and [the numbered findings](audit.md#findings). Read that first.

Runs are oldest first. Clusters are `harbor-audit local` unless a row says otherwise. *All kept* means that every check passed. A *spared* node is one that no fault struck.
Refusals for overload, remote handoffs and the split root (*slices*) have since been removed.

## The first audit
29 runs, on clusters that began with 3 to 60 nodes, and 2.27 million acknowledged transactions. 24 passed; the other five are findings 10 to 12.
Six ran on a busy 32-core Xeon virtual machine, and the rest each on a 2-core one, the 60 nodes too. A cut-off node failed its requests after 8.0 to 8.4 s. No calm `WATCH` loop failed more than 5 times.

## Power cuts
**In the first audit:** five virtual machines, and a sixth for 20 clients, set up by [the guide](../docs/deploy.md) with TLS and passwords, but no systemd. A power loss dropped an unsynced file of ours.
Mostly all five lost power within two seconds; twice, the first went half a minute early.

| Run | Faults | Acknowledged | Verdict |
|---|---|---|---|
| 1 | Leader and hub lose power; all five do, three times, each time with two disks then wiped; a partition of 2 against 3 | 302,517 | No wrong answer, but **no census**: we ended the run before mending the partition, so the last power cut went unchecked |
| 2 | A partition, in which all five lose power and two of the majority's three disks are wiped; all five twice more, once with two wiped; leader and hub | 301,740 | All kept |
| 3 | *The sync planted away*; all five | 134,929 | **Not caught** |
| 4 | The same, with `O_DIRECT` refused | 34,659 | Caught: 4,564 appends lost |
| 5 | The real program, with `O_DIRECT` refused; all five twice, with two wiped each time | 73,832 | All kept |

Run 3 is why one runs a control. These machines' power loss empties the page cache, but has no disk cache to empty, and the log bypasses
the page cache. So runs 1 and 2 say nothing about the log's syncs. Refusing `O_DIRECT` (by a preloaded library) puts the log on its
fallback path, where they count. The direct path has since been tested [on disks that do forget](syncing.md#is-it-durable).

**With [the log by origin](log-by-origin.md)** (18e27bd, with tracing): 30 nodes on three virtual machines, with TLS, and 60 clients on a fourth. All three lost power together, under load, three times in each run.
After the second and third cuts, one machine's ten data directories were emptied. Whoever ran these had changed the disk code, so they are no independent check.

| The log writes | Rig | Acknowledged | Verdict | Control, with one cut |
|---|---|--:|---|---|
| Through the page cache | `O_DIRECT` refused by a preloaded library | 33,867 | All kept | Segments never synced: 28 of 30 disks came back empty, and the cluster refused to serve |
| Directly, with [shared flushes](shared-flushes.md) | ext4 on a loop device, whose file is in the page cache | 15,850 | All kept | Hubs never flush: 219 acknowledged writes lost |

In the second rig the power cannot be cut while the loop device is mounted. So the nodes are killed first, all within moments, and the device is told to ignore flushes before it is unmounted.
**Our first version left out that last step,** and kept all of 22,012 writes. So did its control: something in the unmounting had flushed the device.

## The repeat
Finding 10. Each run had a 4-core virtual machine to itself, and 3 to 60 nodes. Every failure came while a minority's links were slow.

| Code | Runs | Passed | Failed, with the longest wait |
|---|---|---|---|
| `4406322` | 23 fresh seeds | 22 | `--nodes 60 --seed 7123`: 12.3 s |
| `fbc7406` | 23 fresh seeds | 21 | `--nodes 9 --seed 8217`: 15.2 s. `--nodes 24 --seed 8221`: 17.8 s |
| `9765627` | 14 fresh seeds | 14 | |
| Those three | `--nodes 12 --seed 9`, which first showed finding 10, 16 times | 16 | None, but waits of 8.6 to 9.5 s |
| `9765627` | The three failed seeds, thrice each | **0** | 14.3 to 19.9 s. In two runs of seed 8221, a healthy node answered `UNKNOWN` |
| `fbc7406`, as a control | Those seeds: 6, 6 and 12 times | 2 | 12.2 to 22.7 s. No healthy node answered `UNKNOWN` |
| `06aa209` | 12 fresh seeds | 12 | |
| `d408485` | 12 fresh seeds | 12 | |

In all three seeds the slow leader deposed role holders that answered it late, and took a role itself. That recovery took 5 to 8 s, and its hand-over waited for it. It then kept its role until an improving view.
`9765627` put that view off, and `d408485` took that back. A newly elected leader could not hand over at all: with one of three nodes slowed by 225 ms just after a start, a healthy node's client waited up to 14.6 s; with a leader 10 s old, up to 4.1 s (two runs each).

## The third reader
Findings 6 and 14 to 16, on 4-core EPYC virtual machines. A reading found that the checks do what their table says.

| `harbor-audit local`, 3 to 60 nodes | Fresh seeds | The three seeds that used to fail | Longest wait |
|---|---|---|---|
| `41fc439` | 12 of 12 passed | 9 of 9 | 8.4 s |
| `d2d9c1b` | 9 of 9 | | 8.2 s |
| `18837b7`, the last change to the protocol | 14 of 14 | 9 of 9 | 8.3 s |
| `3f15c15` | 7 of 7 | 3 of 3 | 8.3 s |

**Between hosts,** a throwaway client ran beside the audit. It sent pipelines of up to 24 commands and blocks, and `WATCH` loops with a pipelined read. It took a backup every 8 s, and restored four a run:
each held all that was acknowledged before it began, and no half of a transaction. As a control we emptied every disk, and both judges reported the loss.

| Faults | Before (`41fc439`, `d2d9c1b`) | After (`18837b7`) |
|---|---|---|
| 9 nodes on 3 machines: 2% loss; partial, one-way and clean partitions; two power cuts of all three, with 4 disks wiped after each, and `O_DIRECT` refused | 176,172 acknowledged, all kept | 211,014, all kept |
| A network namespace a node. Links between role holders stand still for up to 300 ms, and either end may be killed meanwhile | 9, 12 and 24 nodes: 462,000 packets rerouted; longest wait 1.8 s | 9 and 24 nodes: 401,000; 1.7 s |
| The same, cut for 15 s: one link, one way of one link, all into or out of a node, or two halves with one node between | 3 to 24 nodes: longest wait 10.9 s | 9 to 60 nodes: **15.6 s**, with the leader between the halves |
| Rolling restarts, without a pause between nodes | No `UNKNOWN`. In the run that we traced, refusals followed the stopping node | No `UNKNOWN` |
| Rot on the largest minority, with a scrub every 2 s; 8 s later another minority is wiped; four or five times over | All kept, on 3 and 9 nodes | All kept, on 9 |
| A restore of 600,000 keys is killed, 4 of 9 disks are wiped, all restart, and the root dies in the second try | | Every node refused until the end, and then the count of keys was right |

By reading, a reroute cannot change an answer. A copy is opened only if its view, its sender's incarnation and its number are just those that the link
owes next; any other copy is dropped, and a real gap still ends the view. What a sender keeps for copying is bounded in time, but not in bytes.

## The fourth audit
Findings 3 and 18, on the 32-core Xeon, with up to six clusters side by side. Every seed was fresh. Of 23 runs with a verdict, and 3.8 million acknowledged transactions, one failed.
Aggregators need more than 9 hubs, and **the default plan never has them**: even 120 nodes get 5 to 7. So some runs added racks.

| `harbor-audit local` | Seeds on `5711650` | On `ea3071f` | Longest wait |
|---|---|---|---|
| The default plan: 3, 5, 9, 24 and 60 nodes | 116081 | 626919 | 8.4 s |
| 120 nodes; every kind of episode, shared between two runs | 203088, 203089 | | 8.1 s |
| The same in 12 racks, with aggregators | 307244, 307245 | 1005739, 1005740 | 8.4 s |
| The default plan on 24 nodes with `cell_size = 2`, with aggregators | 203090 | 1005741 | 8.2 s |
| 600 nodes in 24 racks; `--episodes minority` | | 1219561 | 1.7 s |
| 9 nodes and 800 clients; all but the last with `cell_size = 9`, so that one hub's admission queue fills | **506765 failed** | 728906, 728907, 728908 | **13.3 s**; 11.5 s |

The failed run had `--episodes minority,flurry,partition,blackout,minority,relay,halves,dead-link`. Two longer runs of 600 nodes (917001, 1115760) met our limit of three minutes, and **have no verdict**: committing on every node in turn takes over 30 s an episode there.

**Partial partitions with a second fault,** on 5 to 36 nodes, in 40 episodes: random dead links; the leader cut from role holders; a hub cut from half the hubs; cuts between sites that come and go; and such a cut with a hub or the leader struck.
No running node took over 8.7 s to answer, and none with all its links said `UNKNOWN`. Commits paused for 4.6 s at most, but once for 14.1 s, which the script failed (5 nodes, seed 307244). It had killed the only node between two pairs, so refusing was right.

**Overload and hot keys,** by `harbor bench`. All nine runs verified, no node died unbidden, and no node that was spared left a transaction unanswered.

| Load | Nodes | Faults | Most retries |
|---|---|---|--:|
| 400,000 a second, of which 40% or more are refused | 24, 120, 600 | Hub, root and leader killed or paused; on 24 and 120, the largest minority is then wiped | 2 |
| The same | 120 | Two sites lose each other for 12 s. Commits paused for 3 s | 1 |
| Ten hot keys, and storms on one of them | 24, 120 twice | Hub, root, site, leader and the key's holder killed or paused during a storm; then the largest minority is wiped | 1 |
| The same, and 100 bodies a second that discover those keys | 9, 120 | The same | 7 |

Not covered: more than one host; one-way cuts; power loss; TLS; backups; changes of membership or blackouts at 600 nodes.

## After the fourth audit
The failed command again, unchanged, run by the author of the fixes. The 37.7 s is finding 19.

| Seed | Before | With new reservations and dry runs | Also with [a throttle on slow members](slow-nodes.md#many-clients-on-slow-members) |
|---|---|---|---|
| 506765 | **13.3 s** | 8.5 s | 8.9 s |
| 490393 | | 8.6 s | |
| 867139 | **37.7 s** | **24.7 s** | 8.4 s |
| 286001, 158897 | | | 8.5 s, 9.5 s |

## The fifth audit
Findings 1 and 22, on the Xeon, with up to five clusters side by side. No spared node said `UNKNOWN`.

| `harbor-audit local` | Code | Seeds | Longest wait |
|---|---|---|---|
| The default plan on 3, 5, 9 and 24 nodes, with 4 to 8 chasers | `614a653` | 132936 | 8.7 s |
| 60 nodes in 12 racks, 200 clients and 8 chasers; ten episodes | `614a653` | 944207 | 8.9 s |
| 9 nodes, one hub and 800 clients: the two runs that once failed, unchanged | `614a653`; `65c558f` | 506765; 867139 | 9.4 s; 8.6 s |
| The same, with 16 chasers | `614a653` | 644377 | 9.7 s |
| The default plan on 3, 5, 9, 24 and 60 nodes; 8 chasers on 9 and 24 | `5609918`, the last | 832698 | 8.3 s |
| The first run that once failed, unchanged | `5609918` | 506765 | 9.1 s |
| 600 nodes in 24 racks; `--episodes minority`, which isolated 17 | `5609918` | 572822 | 3.0 s |

The default plan on those 60 nodes (523890) met our limit of three minutes in its last episode but one, and **has no verdict**.

**[Remote handoffs](remote-handoffs.md).** Ordinary faults cancel only a handful in thousands. So *short deadlines* has cells of 5, a turn deadline of 10 ms, and 15 bodies a second that overrun it on the hottest key.
`bench` had 120 nodes in 12 racks and three hot keys; for 45 s the member that last ran on one was killed, wiped, paused or isolated, 70 to 80 times. `remote` had 63 nodes in 9 racks, 300 clients and 8 chasers; 12 plain members were struck at a time.

| Run, on `614a653` | Seed | Remote handoffs | Cancelled | Verdict |
|---|---|--:|--:|---|
| `bench`, twice | 294007 | 4,609; 5,716 | 7; 4 | Verified |
| With 20 bodies a second that discover their keys | 955771 | 5,072 | 5 | Verified; 6 retries at most |
| `bench`, with short deadlines | 876829 | 4,526 | 241 | Verified |
| With discovering bodies, and five view changes | 661244 | 3,646 | 229 | Verified; 6 retries at most |
| `remote` | 382134 | 720 | 4 | All kept; longest wait 8.9 s |
| `remote`, with cells of 4 and short deadlines | 969849 | 414 | 3 | All kept; 4.7 s |
| Again on `5609918`: `bench`, with short deadlines | 176245 | 6,034 | 331 | Verified |
| With discovering bodies, and five view changes | 601969 | 6,192 | 363 | Verified; 6 retries at most |
| `remote` | 609951 | 475 | 1 | All kept; 7.0 s |
| *Cancelling planted away* in `614a653`: `bench` | 294007 | 5,699 | | **Not caught** |
| *The same*, with short deadlines | 876829 | 4,250 | | Caught: a value that no transaction committed |

**The first crawls,** on `65c558f`. The largest minority of plain members was slowed for 6 to 14 s, and another a second after each healing. On the fourth audit's code, the first row's clients gave up, at about 22 s, in every episode.

| Nodes, clients, seed | Round trips of the slow | Chasers | Longest wait |
|---|---|--:|--:|
| 9, 300, 531994; one hub | 120 to 800 ms | 8; 0 | **16.4 s**; 9.3 s |
| 15, 600, 665075 | 120 to 800 ms | 8; 0 | **Over 20 s**, in both |
| The same | 160; 300; 600 ms | 0 | 7.9 s; 10.9 s; **14.8 s** |

After the fix, its author ran the four that failed again: 5.2 to 6.8 s. `scripts/audit.sh --nodes 15 --clients 600 --chasers 8 --episodes crawl,crawl,crawl,crawl,crawl` with seed 557094 fails the code from before it.

Not covered: more than one host; one-way cuts; power loss; TLS; backups; frequent cancellations as seen through the Redis protocol.

## The sixth audit
Finding 23, on `56bebfa`. On the Xeon, with up to eight clusters side by side, no spared node said `UNKNOWN`.

| Run | Seed | Longest wait |
|---|---|---|
| The fifth audit's slow minority, with its script unchanged: 9 nodes, with 8 chasers and with none | 531994 | 6.1 s; 5.8 s |
| The same on 15 nodes; and with all round trips at 600 ms | 665075 | 6.4 s; 5.4 s; 5.8 s |
| The same on 15 nodes, with 7 s of calm after each of eight episodes. In four, a hub is killed as well | 912508 | 6.7 s |
| The default plan on 3, 5, 9, 24 and 60 nodes; 8 chasers on 9 and 24 | 800034 | 8.2 s |
| The default plan on 12 nodes, with 3 slices and 4 chasers. Only some 1,700 requests went in batches | 572986 | 8.6 s |

The slow minorities were refused 34,600 times, some 4,500 of them when already queued or parked, and nothing that was refused was applied. In the run with calms, no spared node
refused anything, and the last refusal came at most 0.41 s after a healing.

**Between hosts:** three 1-core EPYC virtual machines, and a fourth for `harbor-audit remote`. Each had three nodes, with TLS, and `O_DIRECT` refused. A throwaway client wrote values of 64 KiB in waves,
deleted 49 in 50, and at the end checked every one. A preloaded library logged each removal of a segment, and could freeze a node straight after one, before it synced the directory.

| Faults | Acknowledged | Verdict |
|---|--:|---|
| None, to time the waves | 10,907 | All kept |
| All lose power five times while segments are being removed: thrice with nodes frozen, and twice with 4 disks then wiped. One machine does thrice, but only once amid its removals | 45,823 | All kept |
| Epochs paced at 0.3 ms, so that removals follow a trim closely, and 2 slices. All lose power thrice, with 7 to 9 nodes frozen; twice, 4 disks are then wiped | 31,542 | All kept |
| *The control: syncs do nothing,* and all lose power | 3,855 | Caught: 439 appends lost |
| Nine faults of about 15 s: cuts between two of the three machines, one-way cuts, a clean cut, 2% loss with two of those, and a machine slowed by 400 ms. 41,800 packets rerouted | 49,971 | All kept. Longest wait 8.7 s; commits paused for 3.3 s at most |
| `harbor bench`, seed 593936: 12 nodes without TLS, 2 slices and 0.5% loss. 15 faults, of which 9 struck a slice. 248,000 requests in batches | 357,634 checked | Verified; 2 retries at most; longest wait 10.1 s |


After a power cut, clients sat on silent connections until they gave up, at 22 s. Nothing else waited over 12 s in the first such run; we did not look in the second.

**Distant sites, with no fault:** 30 s of `harbor-audit remote`, after `cluster up --rtt-ms 0.2,0.5,150`.

| Nodes, sites, clients | Acknowledged | Refused |
|---|--:|--:|
| 3, 3, 6 | 1,474 | **64** |
| 3, 3, 32 | 3,022 | **610** |
| The same on `5609918` | 2,713 | **628** |
| 5, 5, 32 | 2,810 | **788** |
| 3, 3, 32, with `turn_deadline_ms = 600`; with `cell_size = 1` | 2,311; 2,199 | 0; 0 |
| 9, 3, 32, where each site has its own hubs | 2,396 | 0 |

Not covered: the hand-over of the lead to a node that reaches the absentees; slices on more than 12 nodes or above 5,200 a second; the episode `crawl` itself; more than 60 nodes; removals under power loss with `O_DIRECT`; backups.

## The sixth audit's repeats
Findings 4, 5, 9, 24 and 25. Each fix was followed by a repeat on the Xeon, by another of us. None covered anything between hosts, backups, more than 60 nodes, `widest_rtt_ms` unset or disagreed on, or the count of retries in the long waits.

**On `50d1c95`,** with up to ten clusters side by side.

| Run | Seed | Verdict | Longest wait |
|---|---|---|---|
| The finding: nodes, sites and clients of 3, 3, 6; 3, 3, 32; and 5, 5, 32 | | **0 refused,** of 1,246; 2,496; 2,154 | 1.3; 4.2; 4.6 s |
| 3, 3, 32, at 300 ms | | 0 refused, of 1,435 | 4.9 s |
| The slow minority on 9 nodes, with 8 chasers and with none | 531994 | All kept | 4.6; 5.6 s |
| The same on 15 nodes; and with all round trips at 600 ms | 665075 | All kept | 6.1; 5.8; 6.5 s |
| Five `crawl` episodes: 15 nodes, 600 clients, 8 chasers | 553212 | All kept | 5.7 s |
| The default plan on 3, 5, 9, 24 and 60 nodes | 443267 | All kept | 8.4 s |
| The root is wiped, and the rest are then split in two but for one node between, at times with a dead link too. Five times each on 5, 9, 15 and 24 nodes. We counted 7 waits for absentees, and 7 hand-overs of the lead | 446553 | All kept. Commits paused for 5.3 s at most | 8.4 s |
| `harbor bench`, 45 nodes: up to a third are slowed, four times; the root or a hub is killed in three | 271984 | 238,789 verified; 4 retries at most | 6.5 s |
| `harbor bench`, 60 nodes, 3 slices, 30,000 a second: 12 blows to role holders; then 29 nodes are wiped; then all are killed | 229855 | 2,032,783 verified; 1 retry at most | |
| The same at 20,000 a second, with chases, whose reservations opened 27,000 batches | 259316 | 1,377,758 verified; 4 retries at most | |
| **New: 5 nodes in 5 sites 150 ms apart, two of them slowed eight times;** 32 clients and 2 chasers | 252497 | **Failed:** three chases on a spared node waited over 12 s, and then committed | **14.6 s** |

The two runs with slices shared the machine. For some 4 s, soon after the wiped nodes came back, they refused 35,000 and 27,000 transactions. To see whether sharing was the cause we ran the first again alone: 2,094,277 verified, and 15,000 refused.

The failure needed no fault. These runs are at 150 ms, and only the first row has any.

| Nodes, sites, clients, chasers | On `56bebfa` | On `50d1c95` |
|---|---|---|
| 5, 5, 32, 2: the run that failed | 4.6 s; spared nodes refused 1,060 | **14.6 s;** spared nodes refused none |
| The same with no fault, for 75 s | | **15.0 s;** 4 chases over 12 s, and nothing else over 5.6 s |
| 5, 5, 256, 0, for 30 s. Run again to keep its history | 10.9 s; 36% refused | **Over 20 s,** where clients give up: 3 did, and then 10. None refused |
| The same for 90 s | | **Over 20 s:** 31 of 10,126 gave up, and 1% waited over 12 s. The median was 2.2 s |
| 9, 3, 256, 0, where each site has its own hubs | | 10.5 s; none refused |

We saw no starvation. Of the 25 writes given up in the 90 s run, 20 showed in a read within 36 s, three on keys that are seldom read showed later, and two `EXEC`s were not applied.
Not covered: the default plan between distant sites, and which rule caused each hand-over.

**On `ba895d4`,** with up to 15 clusters side by side. The run that had failed strikes only nodes with no role, and now there were none. So we added two that strike any minority.
All but the default plan are at 150 ms, with a site for each node unless the row says otherwise. The seeded ones have 32 clients and 2 chasers.

| Run | Seed | Verdict | Longest wait |
|---|---|---|---|
| The run that failed, unchanged. **It struck nobody** | 252497 | All kept; none refused | 5.9 s |
| Any minority is slowed by 60 to 400 ms, seven times: 3, 5 and 7 nodes | 783302 | All kept. Commits paused for 4.7 s at most | 8.3; 8.6; 10.7 s |
| Any minority is killed, paused or isolated, or a mix with slowness, nine times: 3 and 5 nodes | 9968 | All kept. Commits paused for 4.1 s at most | 10.0; 10.6 s\* |
| **The same on 7 nodes** | 9968 | **Failed:** seven requests waited over 12 s, and then committed | **13.4 s**\* |
| The same on `50d1c95`, with one hub, to compare | 9968 | All kept | 11.3 s\* |
| No fault, for 30 s. Nodes, sites and clients of 3, 3, 32; 5, 5, 32; 5, 3, 32; and 7, 2, 32 | | 0 refused, of 2,323; 2,309; 2,228; 2,746 | 2.7; 2.0; 2.4; 2.2 s |
| No fault: 5, 5, 256, for 30 s | | 4,506 acknowledged; one node refused 87, each at once | **14.7 s** |
| The same for 90 s | | 11,357 acknowledged; none refused, and nobody gave up. 45 waited over 12 s. The median was 1.0 s | **19.2 s** |
| The default plan on 3, 5, 9 and 24 nodes | 232857 | All kept | 8.4 s |

\* Requests whose own node was paused are left out, as in the old script. With them, up to 19.9 s, and 21.2 s on `50d1c95`.

In the slowed runs, spared nodes refused 24, 38 and 18 transactions. We traced 74. Each came within 5 s of an episode's start, from a node that had lost its hub's role earlier. Probably the hub that it had borrowed was the one slowed; we did not confirm that.
Not covered: more than 24 nodes; wiped disks, partial partitions and changes of membership between distant sites; faults where a distant site has several nodes.

**On `3042726` and `fa75a9a`,** overfull, with up to 24 clusters side by side. In the first a node that is back in touch restarts its count towards giving up, and in the second it does so only once.
Nine runs failed, three of them on the last fix. The numbers in brackets are findings; (s) is the script that [overlooked an exception](audit.md#wrong-guesses-and-faults-of-the-checks).

| Run | Seed | On `3042726` | On `fa75a9a` |
|---|---|---|---|
| The default plan on 3, 9, 24 and 60 nodes | 338372 | All kept; 8.3 s | All kept; 8.5 s |
| **The same on 5 nodes** | 338372 | **Failed (9):** 12.8 s | **Failed (25):** five acknowledgements without a majority; 8.2 s |
| The root is wiped, and the rest are split but for one node between: 5, 9 and 15 nodes | 649008 | All kept; 8.6 s | All kept; 8.9 s |
| The slow minority on 15 nodes: with 8 chasers, with none, and at 600 ms | 665075 | All kept; 8.2 s | All kept; 6.8 s |
| **The failure of the repeat before,** unchanged: 7 distant nodes | 9968 | **Failed (4):** 18.4 s | **Failed (4):** 12.9 s |
| 5 nodes in 3 sites are stopped under load, and `widest_rtt_ms` goes to 150 or back, four times: 1 hub, then 3. Stopped cleanly; killed; killed with 2 disks wiped. Up to 20,000 keys are compared through every node | 726238 | All kept | All kept |
| *Flaps:* the largest minority is cut off for 5 to 7 s, healed for about 1 s, and cut off for 13 to 15 s; four or five times. 3 nodes | 433983 | All kept; 8.7 s | All kept; 8.3 s |
| 9 nodes | 433983 | **Failed (9):** 16.6 s | All kept; 8.6 s |
| 24 nodes | 433983 | **Failed (9, s):** 18.6 s | **Failed (s):** 8.3 s |
| 5 nodes, 150 ms apart | 433983 | All kept; 17.6 s | All kept; 15.9 s |
| 7 nodes, 150 ms apart. On `ba895d4`, to compare: all kept; 18.5 s | 433983 | **Failed (9):** 19.0 s | All kept; 17.2 s |
| The same with three short cuts before the long one, thrice | 433983 | **Failed (9):** 55 clients gave up | All kept; 12 clients gave up |
| Eight short cuts, on 5 and 7 distant nodes and 9 near ones, with further clients that send `INCR` and never give up. Their limit was the published 23 s, and 1 s more | 433983 | | All kept; 13.5, 20.8 and 7.9 s |

The flaps' limits were set beforehand: a cut-off node acknowledges nothing, has answered everything 9 s after the last cut, and from then on refuses within a second. None acknowledged anything. They set no limit on a struck node's whole wait, and every distant one would fail the usual 12 s.
**The 23 s then published was not shown for every transaction:** with eight cuts, 43 requests on contended keys were given up after 20 s. Not covered: one-way cuts; a quiet machine; a flap that restores only the hub or only the leader.

**On `99f9b54`** all passed, with waits of 8.7 s at most: the default plan on 5 nodes with seed 338372; on 3, 5, 9 and 24 nodes with 115111; and twelve majorities paused or killed, with 555187.

## After the sixteen bugs
Findings 1, 2 and 7. The development profile, on the Xeon at a load of 60 to 120. Nobody on the majority's side was refused, here or since. Four runs failed the 12 s.

| Run | Seed 871374, on `e80c811` | Seed 728880, on `6080463` | Seed 205590, on `24f200d` |
|---|---|---|---|
| The default plan on 3, 5 and 9 nodes, with lockers and library clients | All kept; 8.7 s | All kept; 8.5 s | All kept; 9.0 s |
| 24 nodes, with lockers. The first grew to 27; the others had a stand-in, and no change of members | All kept; 8.7 s | All kept; 8.7 s | All kept; 8.2 s |
| Four stand-ins, a relay and a blackout: 3, 5 and 9 nodes | All kept; 1.7 s | All kept; 2.0 s | All kept; 1.3 s |
| Five crawls: 15 nodes, 600 clients, 8 chasers | **Failed the old check:** 16.3 s. By the new check\*, 6.2 s | All kept; 7.8 s by the new check | **Failed (1):** 14.8 s by the new check |
| Three large clients, seven episodes, 5 nodes | All kept\*; 9.0 s | All kept; 9.3 s | All kept; 8.5 s |
| **The same on 9 nodes** | **Failed (7)\*:** 13.9 s | | |
| **1,500 clients on 3 nodes,** a third of them the library's; four episodes | **Failed (2)\*:** 16.1 s | | |

\* On `c11e4ba`.

- The 14.8 and 12.9 s were sent some 3 s into a crawl, and answered 5 to 7 s after the links had recovered. The load was at its highest, and the log by origin had just come in; we have not told those causes apart.
- A release build of `6080463` passed the large clients' failed seed once, with a pause of 4.6 s at the first blow and a wait of 9.2 s.
- Of 2,438 missed deadlines, 99% were told within 0.1 s, and the last after 0.32 s.

## After the ring
Findings 1 and 7, on `2450e01`, on a 32-core EPYC virtual machine at a load of 27 to 88.

| Run | Seeds | Verdict |
|---|---|---|
| The default plan on 3, 4, 5, 9 and 24 nodes, with lockers, and library clients or chasers | 859369, 316692 | All kept; 9.1 s |
| Stand-ins on 3, 5 and 9 nodes; large values on 5; five crawls | The same | All kept; 1.1, 8.9 and 10.0 s |
| The default plan on 9 nodes, beside a throwaway client that checks `KEYS`, `SCAN` and backups against its acknowledged pairs of keys | 640211, 316693 | All kept, in 793 listings |
| Finding 7, `--nodes 9 --large 3 --episodes minority,relay,flurry,blackout,partition,minority,flurry`: four times, and twice in release | 871374 | All kept; 8.8 s |
| Finding 1, `--nodes 15 --clients 600 --chasers 8 --episodes crawl,crawl,crawl,crawl,crawl`: four times, at a load of about 30 | 205590 | All kept; 10.5, 7.7, 11.0 and 10.4 s |
| **The same nine times more,** at a load of 30 to 88 | 205590 | **Three failed:** 12.1, 13.3 and 14.1 s |
| The sixteen bugs' own scripts. Bug 2's now expects `UNKNOWN`, and that the old process stops | | No anomaly |
| The README's first example, 3,000 at once; 1,000 buyers of the first free seat. On one node and on three | | 0.23 and 0.50 s; 0.43 and 0.84 s |

**The crawl.** The longest waits are on quick nodes, mostly of chases, which wait once for each key. We traced the slow members' turns, and found two holes in the throttle.
A hub calls a member slow only after 0.8 s, and meanwhile grants it dozens of contended turns. And it sees a jam only in the wait queues, while the ring keeps a jam parked: so the throttle lapses, and the slow members jam all again.

| | Crawls: longest waits | `slow_minority.rs` on 15 nodes, 24 seeds: median; worst | Its commits |
|---|---|---|--:|
| As it is | Above | 5.2; 8.5 s | 38,700 |
| Two queued writers make an object hot | 10.1, 8.5, 11.0, **18.4** s | | |
| Parked time is a sign of a jam | **13.9**, 11.2, 10.6, 10.6 s | 5.1; 8.5 s | 48,900 |
| That, and a slow member's own parked time too | **14.9**, 9.6, 11.7, 11.7 s | 5.1; 8.5 s | 50,500 |
| Parked time, and a member is slow after 0.2 s | 9.8, 8.9, 6.6, 9.7 s | 4.8; 7.1 s | 51,500 |

We kept none then; [the 0.2 s came back](stability.md#the-crawl). [The last](../experiments/early-throttle) costs slow members a third of their commits, and on `5816699` fails both stories of `slow_minority.rs`: a quick node waited 10.2 s, where 9 are allowed.

## After snapshots, procedures and the lease
Findings 1, 8, 26 and 27, on a 32-core virtual machine.

| Run | `ad96203`, seed 396814, load 60 to 90 | `229c045`, seed 754963, load 15 to 45 |
|---|---|---|
| The default plan on 3, 4, 5, 9 and 24 nodes; on 9 beside listings and backups | All kept; 8.6 s | All kept; 8.3 s |
| Stand-ins; large values, and their old seed 871374 | All kept; 1.1 and 8.8 s | All kept; 0.7 and 8.1 s |
| 48 library clients on 4 and 9 nodes, with lulls (first with seed 5511) | All kept; 8.6 s | All kept; 8.1 s. Hubs ran 13,294 calls |
| The default plan on 9 nodes with `shared_flushes` | | All kept; 8.1 s |
| Five crawls | All kept; 11.6 s | **Failed (1):** 15.0 s |
| Five crawls, seed 205590 | All kept; 10.6 s | **Three of four failed (1):** 13.5, 13.6, 11.9 and 13.7 s |
| The same four times more, with no other test running | | All kept; 7.3, 9.0, 6.7 and 7.4 s |
| The sixteen bugs' scripts | **One failed (8)** | No anomaly |

The failed crawls ran beside a script that writes gigabytes. In all four, the waits over 12 s span the same quarter of a minute by the wall clock, in one before any fault. Outside it, none was over 9.9 s. We infer that the disk stalled them.

Between those commits, a throwaway client killed a hub and all standbys eight times under reads, counters and `KEYS`. Five shards were rebuilt in a live view, and every answer was right. Of 10,700 fresh random runs, two failed (26, 27).

## After waiting and collections
Findings 1, 28 and 29. By one of us who wrote none of Harbor, on the 32-core EPYC, in the development profile. The rows were chosen beforehand, and each was run once, with up to 11 clusters side by side.
*New clients* are `--clients 12 --queues 12 --collectors 6`. Times are the longest waits. **No history had a wrong answer, a lost wake-up, or a refusal on the majority's side.**

| Run | `b3d0867`, seed 482913\*, load 45 to 135 | `53dc0c7`, seed 730651\*, load 20 to 90 |
|---|---|---|
| The default plan on 3, 5, 9 and 24 nodes, with lockers, and library clients or chasers | All kept; 9.7 s | All kept; 10.3 s |
| The default plan with new clients, on 3, 5, 9 and 36 nodes | **9 nodes failed (28):** 13.0 s. The others 10.9 s. Of 164,000 pops, none was over 8.9 s late | **9 nodes failed (29):** 13.6 s. The others 9.4 s, and their pops 8.5 s |
| Stand-ins with new clients, on 3, 5 and 9 nodes; lulls on 9; large values on 5 | All kept; 6.2, 2.8 and 8.1 s | All kept; 4.4, 3.1 and 8.2 s |
| An upgrade from format 26 with new clients, on 5 and 9 nodes: ten episodes, in which 14 restarts each draw a build, and then the format is raised | All kept; 8.1 s | All kept; 8.1 s |
| Five crawls on 15 nodes, with 600 clients and 8 chasers; the same with seed 205590; with 100 clients and new ones | All kept; 11.5, 8.0 and 5.4 s | **The first failed (1):** 15.4 s. The others 7.1 and 4.7 s |
| Python members, 3, 5 and 9: `or_else` on two queues, maps, and `follow`. Ten kills, wipes, pauses and blackouts | All kept | All kept |
| The sixteen bugs' Python scripts. Bug 2's second is adapted, since the old process now stops | No anomaly | Bug 2's first cried wolf; see below. No other anomaly |

\* One more for the default plan with new clients.

The pops that were 8 s late had their node cut off, and got their error then. While the checks were being written, one run of the default plan on 3 nodes (seed 41) also failed on finding 28.
Bug 2's first script takes any counter that differs from the number of `INCR`s sent for one applied twice. It named 24, and the three that it printed were one *short*, after an `UNKNOWN`. A copy that allows just that found nothing in three runs.
The Python client is a throwaway, and had no planted bug. It is all that tried the library's waiting and collections here. No Python member was cut off, but by freezing the majority.

## After the fixes to starvation
Findings 1 to 5 again, and the one failure of [the checks of the promises](promise-checks.md). A release build of `9c169ae`, before [extensions](extensions.md), on a machine of 32 cores that was busy with other work. Each was run once. No history had a wrong answer.

| Finding | Run | Seed | Load | Longest wait |
|--:|---|---|---|---|
| 1 | Five crawls: 15 nodes, 600 clients, 8 chasers | 730651; 205590 | 34 to 52; 96 to 82 | 6.8 s; 9.2 s |
| 2 | 3 nodes, 1,000 clients and 500 of the library's; `minority,flurry,partition,blackout`\* | 871374 | 52 to 43 | 10.8 s |
| 3 | `harbor bench experiments/discovery/hot.toml`, 120 nodes | | 50 to 96 | **Failed:** two thirds of the hot stream missed a deadline of 10 s |
| 4 | 7 nodes 150 ms apart, 32 clients and 2 chasers. Six times, two are isolated for some 7 s, and then three others are killed\* | 9968 | 46 to 50 | **14.7 s** |
| 5 | 5 nodes 150 ms apart, 256 clients, no fault, 90 s | | 34 to 46 | **21.4 s;** two clients gave up |
| | 9 nodes, with large values and rare episodes | 281703 | 43 to 34 | 4.8 s |

\* The first run's episodes, or its script, were not kept. These are as near as its description allows, so the seed does not give the same faults.

Seed 730651 ran once more with extensions, in a test build, at a load of 79 to 87: 11.5 s. The crawl used to fail in about one run of four, so three passes do not show it to be mended.

**Finding 3** could not be judged on that machine. Twice more, at a load of 113 to 161, it failed with the discovering bodies, and also with none: 74% and 59% of the hot stream missed their deadline.
So the hot keys were offered more than they could do there. In the simulator the file has no wait over 0.4 s.

**Finding 4.** Five requests of 6,201 took over 12 s, and four of those declared nothing. They add a cut that is too short to give up, a view change, and their usual trips. Plain `INCR`s on spared nodes waited 3.7 s at most.

**Finding 5** is a queue, and no starvation. The simulator shows the same 19 to 22 s, if a fifth of the bodies discover four keys among the audit's. Those that have lost twice go one after another, by age, about ten a second, and most of the clients end up among them.
Each of the six slowest had waited for some 200 such bodies that were older than it, or at most 4 s younger. Declared transactions waited 10 s at most there, but on real processes as long as the rest; we have not traced that difference.
We suspected the hundred trips of [bug 58](bugs/58-parked-request-starves.md), which are 23 s at that distance. With ten trips, a real run still had 21.7 s.

## At 9eaec07b
In the development profile, by one of us who wrote none of it. Both runs kept all promises.

| Run | Seed | Acknowledged | Longest wait |
|---|---|--:|--:|
| 5 nodes, with ticks, lending, guests and queues | 620101 | 23,485 | 8.5 s |
| 3 nodes that embed the library | 620102 | 63,887 | 8.1 s |

## With resizing, reading on and sick links
By one of us who wrote none of them, in the development profile, on an ext4 in memory. Nodes embed the library, and every second guest is in Python.
Each row was chosen beforehand, and run once. *Tick* is `--tick-ms 5 --lend`, and the counters showed ticks, a hub's writes for its members, the ring's batches and handoffs.
**Every run kept all promises that the audit checks.** [The verdicts](promise-checks.md#at-f00aefef) say what that leaves out.

| Build | Nodes | Episodes | Seed | Acknowledged; by guests | Longest wait |
|---|---|---|---|--:|--:|
| Earlier drafts, at a load of 40 to 140 | 5; tick, 4 guests | Four of `membership`; `relay`, `interrupted-change`, `blackout` | 771001 | 21,097; 2,917 | 6.1 s |
| | 3 | Four of `membership`; `old-files`, `relay` | 771002 | 14,617 | 4.4 s |
| | 7; tick, `--wide`, `--large` | Eight of `membership`; `relay`, `blackout`, `flurry`, `partition`, `halves` | 771003 | 43,195 | 10.2 s |
| | 5; collectors, chasers, `--wide` | Hung and stalling disks; three kinds of partition; `stand-in`, `lull`, `rolling` | 771004 | 64,974 | 8.4 s |
| | 5; quitters, repeaters | `partition`, `wrong-clocks`, `backups`, `minority` | 771005 | 7,984 | 8.1 s |
| **f00aefef,** at a load of about 25 | 5; tick, 4 guests, collectors, lockers | Four of `membership`; `minority`, `relay`, `partition`, `flurry`, `blackout`, and a majority down and wiped | 779101 | 62,605; 9,654 | 10.9 s |
| | 12; tick, 6 guests, chasers | Two of `membership`; `minority`, `stand-in`, `rolling`, `lull`, `blackout`, and the partial partitions | 779102 | 136,041; 15,568 | 3.7 s |
| | 3; quitters, repeaters | Two of `membership`; `interrupted-change`, `old-files`, `backups`, `restores`, `wrong-clocks` | 779103 | 38,087 | 4.2 s |
| | 5; tick, quitters, repeaters, `--wide`, `--long`, `--arrivals` | The seven of hung, slow and full disks | 779104 | 33,498 | 5.2 s |
| | 24; tick, 4 guests | Three of `membership`; `relay`, `flurry`, `partition`, `blackout` | 779105 | 82,112; 6,767 | 8.6 s |
| **655bf4c5,** with the fix of bug 797 | 5; tick, 4 guests, all in Rust | `minority`, `partition`, `membership`, `blackout`, and the partial partitions | 779201 | 88,212; 13,175 | 8.1 s |
| | 4 | `relay`, `flurry`, and the partial partitions | 779202 | 129,114 | 2.9 s |
