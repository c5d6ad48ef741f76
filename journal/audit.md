# Our black-box audit

**Decision.** Besides the simulator, we test [the promises](../docs/promises.md) on real processes, with a program that shares no code with Harbor (`crates/audit`).
We repeat it after each batch of changes. These audits are our own: most were run by one of us who had not written the code, and nobody outside the project has audited Harbor.

**Outcome.** No history that the audit recorded had a wrong answer, unless we had planted the bug. It found long waits, needless refusals, and faults in our tools: [29 findings](#findings), of which some still stand.
That is weaker evidence than it sounds. After six such audits, one reading of the code with intent to break it found [sixteen bugs](sixteen-bugs.md), five of them wrong answers. So we now do both.

```sh
scripts/audit.sh                        # clusters of 3, 4, 5, 9, 24 and 60 nodes, then the hard episodes; a minute or two each
scripts/audit.sh --hard --nodes 5 --quitters 2 --repeaters 2    # the faults behind the known bugs, and some rude clients
scripts/audit.sh --nodes 12 --seed 9    # the same faults again, though never the same timing
harbor-audit remote --cacert ca.pem quay-a:6379 quay-b:6379 quay-c:6379    # your cluster, and your faults
```
`cargo test` has a short run (`crates/cli/tests/audit.rs`). It took 35 s on two cores shared with six busy loops.

## The problem
The simulator and `harbor bench` share the protocol's code and its assumptions, so they can share its mistakes. The audit was written from the promises alone,
without reading the protocol. It knows only the Redis protocol and the command line.

## What it checks
| Promise | Check |
|---|---|
| An acknowledged write survives any minority, and a power cut | Every acknowledged append is in every later read. A census reads all keys at the end |
| Strict serializability, for reads and errors too | No cycle among write-write, write-read, read-write and real-time edges |
| No object is lost or duplicated | All reads of a key are prefixes of one list. Balances always sum to zero, and end as the applied transfers say. Empty accounts are deleted, so one that comes back would show |
| `TRYAGAIN`, a failed `EXEC` and a failed script change nothing | Their ids are never read |
| `UNKNOWN` is applied at most once, and wholly or not at all | No id repeats; half a transaction makes a cycle |
| A token gives the first result | It is sent to other nodes until answered, and sometimes again. All replies must be equal |
| Cut-off nodes commit nothing, and serve no stale read | No acknowledgement from a minority while it is isolated, or the rest are down |
| A node that stays with the majority is never in doubt | No `UNKNOWN` from a node that was spared |
| With too many disks gone, Harbor refuses | No acknowledgement from anyone; then the disks come back, and nothing may be missing |
| A cut-off node answers in about 8 s | We ask more: *every* running node answers in 12 s (60 s in the short run) |
| Progress | The majority commits during a minority's fault, and every node after it |
| Nobody on the majority's side is refused | A request may fail only if a fault struck its own node while it was open. Load, a slow link, or a fault that has just ended is no excuse |
| A cut-off node holds each request | It refuses none in under 7 s |
| A deadline is the caller's, and a missed one changes nothing | With `--library`: none is missed early, and its id is never read. No body has over 8 retries between faults |
| A `WATCH` loop fails at most 8 times | Counted in the last calm, for loops that meet the published conditions |

Later promises added these checks.

| Newly promised | Checked by |
|---|---|
| A call takes effect once, and a missed deadline means not at all | Half of the library's transactions are calls. With `RerunHostedCall` planted, one is applied twice. `HostExpiredCall` was **not found** in one run |
| A snapshot is fresh, and a body may outgrow it | Every plain read; and library bodies that declare only their reads |
| A hub that is cut off answers no read, even while nobody writes | `lull`. With `AnswerRollCallAlone` planted, it finds a cycle |
| A cold start without one member of an even cluster, or without those written off | `blackout` |
| A hub flushes for its members; a shard is rebuilt while others serve | The last runs below, but with no loss of power |
| No wake-up is lost, whatever fails | `--queues`. No pop may stay open for 12 s beside an item, or after its timeout. Only a pause, a crawl or a partial partition of its own node excuses it |
| An item is delivered once, and in order | Each item that nobody got needs a pop of its own, which ended in doubt while the item was there. Half of the pops carry a token, and so never end in doubt |
| A timeout's nil is a read | It never comes early, nor if an item was there from the timeout to the reply |
| A large collection is one value, and a range has no phantoms | `--collectors`. Every read shows whole steps of each writer, in order, and as many members as its length says. All steps and reads have one strictly serial order |
| `COPY`, `RENAME` and `DEL` work on large ones | A collection is often replaced by its own copy, under its writers. Another copy is renamed, and read later |
| Their parts are hidden | `KEYS` and `SCAN` list every collection and nothing else. In the end both agree with `DBSIZE` |
| The feed has every commit once, in a serial order | `--mirrors`. A reader must get each list's appends in their order, a whole transaction at a time, and each transaction must have read just what came before it |
| A message is sent if and only if its transaction commits | `--mirrors` too. Blocks and scripts publish their ids. What one connection hears must be a stretch of each list, with no hole, from its subscription on |
| An archive has states that the cluster has had | The same. A backup follows, and is killed after each episode. Two of its moments are restored, and count as reads of every list |
| While a node restarts, no other refuses anything | `rolling` |
| Every promise holds while a busy cell ticks | `--tick-ms`, since a small cluster has no tick by default. The run fails if the hubs' counters show none |
| And while hubs write for their members, or there are several cells | `--lend`, which fails in the same way, and `--cell-size`. Each run prints the counts of ticks, rounds, the ring's batches and handoffs |
| They hold for guests, whose callers only see a delay when a hub fails | `--guests`. A guest may refuse, or be in doubt, only if the majority was lost, or it was itself killed or frozen for 10 s. Without a majority it must acknowledge nothing |

**It does not check** `HSCAN` and its like, whether the memory of a deleted collection comes back, what idle waiters cost, the library's waiting, scans and collections, Python's members, expiry, the limits on sizes, the second half of a token's 10 minutes, an aborted restore, a salvage, one-way cuts, or a loss of power.
Throwaway scripts covered some of those in [the runs](audit-runs.md); they are not in this repository. It judges the bound on retries from 3 s of calm a run. `harbor-audit remote` judges answers, but not how long they took, or who may be in doubt.

## The method
Each write appends its transaction's id to a list, as in Elle, so the order of writes is read off and not searched for. With plain
registers, checking strict serializability is NP-complete. Clients use single commands, `MULTI`, scripts with declared and undeclared
keys, scripts that fail or outstay their turn, and `WATCH` loops; on hot, warm, cold and node-local keys. A node that is cut off holds its
clients up *before* it has anything stale to tell them, so a new client arrives every 40 ms with one read.

Faults come in episodes (`faults/episodes.rs`): kill, wipe, rewind, corrupt, pause, isolate or slow up to the largest minority, half the
time role holders first; one minority's disks straight after another's; blows during recovery; killing everything; changes of
membership; two kinds beyond the budget; and last, three kinds of partial partition. Four more, `crawl`, `stand-in`, `lull` and `rolling`, run only if asked for.

So do six kinds of client, so that every old seed keeps its load.

| Option | Clients that |
|---|---|
| `--chasers` | Run a script that reads three lists of 16, where the last id in each decides which is next. No dry run can guess those keys. The checker works the path out again from the answer |
| `--lockers` | Watch only a key that comes and goes |
| `--large` | Write 15 MB at a time |
| `--library` | Use typed values, deadlines, undeclared bodies and procedures on the Redis clients' keys. They need nodes that embed the library: `--harbor target/release/examples/library_node` |
| `--loaders` | Load a table of 60,000 rows, and read all of it at once while others write. They need such nodes too |
| `--queues` | Wait in blocking pops, on lists and sorted sets |
| `--streams` | Add to streams, follow them, and work them off in a group, with claims. [What is checked](streams.md#how-we-know) |
| `--collectors` | Share a hash, a set, a sorted set and lists, each of up to some hundred objects |

`--guests` are processes that run the library's transactions on the same keys, and share tokens. Half of them are killed and frozen throughout the episodes.
They are in Rust, unless `--guest-programs` names `python/tests/audit_guest.py`, which needs the package installed.

**A lost wake-up is easily hidden:** by the next push, a timeout, another popper that comes back, or the next view change. So a queue gets no push until it is empty, most pops have no timeout,
on some queues a popper takes only one item of each push, and after each episode every queue must deliver once more.

**Appending would not test a collection,** for its writers would all meet at its end, and nothing would shrink. So each writer keeps a stack of scattered members, which grows and shrinks by a fixed rule.
Its newest member tells how many steps a read has seen. Each step then counts as an append to a list of its own, and the same checker looks for a cycle.

### The hard episodes, and rude clients
Random faults found none of [the known bugs](bugs/README.md), so we added the faults and requests behind them. They too run only if asked for: the episodes by name, or all by `--hard`.
For bad disks and clocks the nodes preload a small library, which needs `cc`. It also denies them asynchronous writes, so such a run does not test those.

| Episode | What happens | What must hold, beside the usual |
|---|---|---|
| `hung-disks`, `long-load` | A standby's disk hangs, or it restarts and reads very slowly. Meanwhile its hub dies, if the minority has room | No other node refuses, or waits for 12 s |
| `stalling-disks`, `slow-disks` | A minority's disks hang for 1.5 to 3.5 s at a time, or take up to 1.5 s to sync | The same |
| `all-disks-hung` | Every disk hangs. Then all are killed, and a minority is wiped | Nothing that was acknowledged is missing |
| `slow-start` | All restart, on disks that take 14 s to read | The cluster starts while they stay slow |
| `full-disks` | Writes fail with `ENOSPC`, on a minority or on all | Those nodes stop |
| `wrong-clocks` | Wall clocks jump by up to two days, and stay so | Only the usual |
| `interrupted-change` | An `add` is killed, and run again twice at once while a node fails. A `remove` is killed, and run again | They end, with the right number of members |
| `old-files` | The cluster grows until its old members are a minority. They start alone: with the old file on empty disks, with it on later disks, and with the new file on old disks | They acknowledge nothing. Old disks with the old file are [bug 101](bugs/101-old-disks-with-old-files.md), and are left out |
| `backups` | Of three backups to one file, one freezes, one is killed, and one meets a fault | The file is restored elsewhere, and counts as one read of every list |
| `restores` | A restore, from a cluster file that lacks a member, freezes or is killed. Nodes fail, and it is run again | It counts as one write of 20,000 lists, which new clients keep reading |

A node with a bad disk is excused as one with a slow link is: its requests may wait until the disk is mended. It may also refuse them.

| Option | Clients that |
|---|---|
| `--quitters` | Hang up in a block, or behind a blocking pop and up to 900 kB more. A block that was cut short is never applied. The node must close such a pop's connection; after that the pop takes no item, and the write behind it does not run |
| `--repeaters` | Send each token to two nodes at once, and to others for five minutes |
| `--wide` | Read and write 9,000 keys in one script, of up to 9 MB in all. Each key must hold what the last such script wrote |
| `--long` | Compute for up to 0.6 s in a script. With `--library`, others sleep for up to 1.5 s in a body |
| `--arrivals` | Keep coming, at so many a second, however many still wait |

## Can it fail?
The checker has a test for each anomaly. For the whole audit, we built `harbor` with each of the simulator's planted bugs, and gave it one
run of 5 nodes; if that found nothing, one of 9 nodes.

| Planted | Found |
|---|---|
| Acknowledge before durable | Lost writes, forked keys, answers from cut-off nodes |
| Rerun without settling | Applied twice; applied though `EXEC` failed |
| Acknowledge one short | The cluster could not recover from a blackout |
| Trust a restarted node | The majority stopped committing; we ended the run before its verdict |
| Accept a revoked record | At 9 nodes: applied twice |
| Write despite copies | At 9 nodes: a cycle |
| Skip the sync | By [power loss](audit-runs.md#power-cuts) only |
| Skip the seal; accept a fenced record | **Not found** |

The checks on waiting and collections had planted bugs of their own, on 9 nodes, with no other clients but the probes.

| Planted | Found |
|---|---|
| `LoseWatchedCopy`; `WakeOnlyOne`; `SleepThroughLostSession` | Each: a pop that slept for 120 s beside an item |
| A timeout is halved | 435 early nils |
| A pop sometimes drops a second item | 19 items lost |
| A scan shows hidden keys | In 12 listings |
| `COPY` shares its original's parts | A cycle, and errors once those parts were freed |
| `WriteDespiteCopies`; `MixSnapshotWithTable` | **Not found** by these clients, in four short runs of 9 to 24 nodes and in one |

The hard episodes had real bugs to find. We ran each against a release build of `86b2857`, on 3 or 5 nodes. [The runs](promise-checks.md#the-audits-new-parts-against-86b2857) include our drafts.

| Run | Found at `86b2857` | Bug |
|---|---|--:|
| `old-files` | A second cluster: 419 lost writes, and 591 answers from a minority | [2](bugs/02-emptied-founder.md) |
| `backups` | The saved file was damaged | [6](bugs/06-overlapping-backups.md) |
| `restores` | A client read part of the backup | [8](bugs/08-member-serves-half-a-restore.md) |
| `--quitters` | The node never noticed a hang-up | [14](bugs/14-closed-connection-takes-item.md) |
| `wrong-clocks`, with `--repeaters` | 263 appends were applied twice | [15](bugs/15-token-on-a-wrong-clock.md) |
| `--wide 100` | The run did not get to its first episode in 250 s. On `9c169ae` it passes in 35 s, if 120 s are allowed for an answer | Probably [35](bugs/35-large-transactions-freeze-hub.md) |
| `long-load` | 903 refusals, and `UNKNOWN` from spared nodes | [75](bugs/75-loading-node-gets-a-role.md) |
| `hung-disks` | 105 refusals, and the same | [76](bugs/76-hung-disk-keeps-its-role.md) |
| `slow-start`, with `--large` | Nothing committed for 120 s | [77](bugs/77-slow-read-never-recovers.md) |
| `interrupted-change`, and the other episodes and clients | **Nothing.** Bug 3 needs a cluster that grows from one node, and bug 36 a node that embeds that build | |

We named each bug by its symptom, and did not trace it.

Narrow races are the simulator's to find. The audit also missed a real one, a late revocation that applied a transaction twice, which a reading of the code found.
After the sixteen bugs it gained the checks on refusals and deadlines, `stand-in`, and three kinds of client. Against `07b6fc3` it now finds 1,436 refusals in two crawls, a replaced process that goes on, and a `WATCH` that misses a lock.

## Findings
Times are the longest waits. The audit allows 12 s, which is more than any promise says. Each finding links to its runs.

### Not fixed when last measured
Findings 1 to 5 were [run again](audit-runs.md#after-the-fixes-to-starvation) after the fixes to starvation. They are [bug 73](bugs/73-long-waits-after-a-disturbance.md).

| | Finding | Evidence | Where it stands |
|--:|---|---|---|
| 1 | **A minority that turns very slow can hold up healthy nodes** (`crawl`) | [At first](audit-runs.md#the-fifth-audit), over 20 s. [Later](audit-runs.md#after-the-sixteen-bugs), 14.8 and 12.9 s on nodes that were not slowed. [Under the ring](audit-runs.md#after-the-ring), 3 of 13 runs failed on an overfull machine, and [then four](audit-runs.md#after-snapshots-procedures-and-the-lease) while another test flooded the disk | Eased several times: [slow nodes](slow-nodes.md#a-minority-that-turns-very-slow-at-once), [stability](stability.md#the-crawl), [slow members](slow-members.md). **Not cured.** With the new rule, [1 of 4 runs failed](audit-runs.md#after-waiting-and-collections), at a load of about 21: in its last crawl, 99 requests on nodes that were not slowed waited 12 to 15.4 s |
| 2 | **Undeclared bodies on hot keys wait long under overload** | [1,500 clients on 3 nodes](audit-runs.md#after-the-sixteen-bugs): 16.1 s. Most of the late requests were such bodies. They committed, unless their node was killed first, and no library body had over 6 retries | No promise bounds that wait |
| 3 | **A few bodies that discover hot keys hold up all who want those keys** | [On 120 nodes](audit-runs.md#the-fourth-audit), declared transactions on the ten keys waited about 0.1 s at most in a calm second. Beside 100 discovering bodies a second they waited 7.7 s with no fault, and 32 s with faults on a busier machine. The bound on retries held | [Eased](discovery.md#hot-keys). After a storm, some still waited 6 to 11 s |
| 4 | **Two faults in a row between distant sites make requests wait over 12 s** | [Seven requests](audit-runs.md#the-sixth-audits-repeats) on two nodes that were isolated for some 7 s, too short to give up. Within 1.5 s of the healing three others were killed: 13.4 s, and 12.9 s later. Across two cuts, 18.4 s. They committed | The promises allow it. It is the price of a hub in each site: every node holds a role, so nearly every fault pauses everyone. On `50d1c95` the same kill paused nobody |
| 5 | **A small, distant cluster can be overloaded and not say so** | [5 nodes 150 ms apart, 256 clients](audit-runs.md#the-sixth-audits-repeats), no fault: 19.2 s | Overload [makes callers wait](push-back.md), by design. Set a deadline |
| 6 | **One dead link between role holders pauses everybody for 3 to 4 s** | [Reroutes](stalled-links.md) only put that off, until TCP gives the link up. The node that lost its role could then be given to the very hub that it cannot reach | [Partly fixed](partial-partitions.md#still-weak) |
| 7 | **A rebuild of large values lost its new homes** | [Twice](audit-runs.md#after-the-sixteen-bugs), three views in a row ended after 1 to 2 s, each with a role holder taken for lost while it recovered. Commits paused for 10 s and more. We think that a home did too much in one poll: a fresh 128 MiB of huge pages took up to 0.7 s to touch, and a role holder may be silent for 0.4 | Not seen since `67be50e`. But we had not written its episodes down, and our later ones also pass four times of four on the code before. So it is not shown to be fixed |
| 8 | **Bursts of large values on 4 of 7 distant nodes cost a view change** | [Once](audit-runs.md#after-snapshots-procedures-and-the-lease), at a load of 85. Nothing was refused or lost | Cause unknown. Five later runs had none |
| 9 | **Cut-off nodes gave up late** | [The whole machine stalled](audit-runs.md#the-sixth-audits-repeats) for some 7 s, probably on its disk. A node does not count time for which it did not run, so they gave up after 12.8 s in the default plan, and 9.3 to 9.9 s in the flaps | That cause is inferred from the timing. One failure on 9 nodes, at 9.09 s against a limit of 9, was at another time, and is unexplained |
| 28 | **`KEYS` is slow beside hidden data, so a node that is cut off meanwhile refuses it late** | [Three minutes of large collections](audit-runs.md#after-waiting-and-collections) leave some 200 MB on each disk, probably most of it tokens' replies. A listing then takes 1 to 8 s on a busy machine. Two had run for 4 and 5 s when their node lost its majority, and got `TRYAGAIN` 8 s later: 12.2 and 13.0 s | No promise bounds it: the lease counts from the fault, and `KEYS` reads every value. We left the audit's limit as it is, so a long run with `--collectors` can fail on this |
| 29 | **A cold start that begins just before the lease ends makes requests wait over 12 s** | [Nine of 13 nodes](audit-runs.md#after-waiting-and-collections) were killed, five of them wiped. A view began some 7.6 s after the requests were sent, and took 5.2 s to recover: 13.6 s, and they committed. A blocking pop was among them | The fourth promise allows it, since a view that begins renews the lease |

### Fixed
| | Finding | Evidence | Fix |
|--:|---|---|---|
| 10 | **A slow leader stalled a healthy majority** | With some 200 ms added to its links, it took *the others* for the slow ones, and gave roles to itself and other slow nodes. The majority committed nothing for 18 s, once at 9 nodes and once at 3 | [The third try](slow-nodes.md). The first two [failed the 12 s](audit-runs.md#the-repeat), and one broke a promise |
| 11 | `cluster remove` and `replace` refused a healthy cluster | They counted the nodes that were up just once, and during a view change few are ("8 members, of which 2 up"). That left a replacement half done | They wait, if a majority answers |
| 12 | Exactly half of a cluster kept committing | With 8 of 16 nodes killed and k = 1, the other 8 were k + f. That is safe, since a new view needs 9, but not what we promise | An epoch needs a majority as well |
| 13 | The documents misled | The runbook said to empty a damaged disk only while the cluster serves, but after a power cut it will not serve until you have. If *all* disks are empty, Harbor founds a new cluster. A newcomer counts against the minority. `ONCE` has a reply of its own in a block | They say so |
| 14 | **A partial partition stopped everybody for 10 s** | [Two halves reached the leader](audit-runs.md#the-third-reader), but not each other. It learnt of dead links a view at a time, and such a view takes up to 2.8 s to fail. Nobody committed for 4 to 9.7 s, longest when an *improving* view put roles across the cut again. A cut-off node took 12 s to refuse, where we promised about 8, and a commit took 15.6 s | [Ask who reaches whom](partial-partitions.md) |
| 15 | A backup begun during a view change failed at once | | It waits a little |
| 16 | A stopping node said that it could not reach a majority | | Fixed |
| 17 | Three faults found by reading | [A probe's result was thrown away](partial-partitions.md#what-our-first-version-hid). 256 KiB were reserved for each of 2,048 strangers that sent a greeting slowly. A `nice` was set by the id of a thread that might have ended | All fixed |
| 18 | **Under 800 clients a script committed after 13.3 s** | [Scripts that declare no keys](audit-runs.md#the-fourth-audit) waited 3 to 6 s even between faults. Just after a view for dead links, commits fell from 1,500 a second to about 100, for 5 s. A cut-off node refused a script after 12.8 s, of which nearly 5 had passed before the cut | [The cause of finding 3](discovery.md#hot-keys) |
| 19 | **Four slow members jammed everybody's wait queues** | [A fresh seed](audit-runs.md#after-the-fourth-audit): 37.7 s | [Slow members wait for the others](slow-nodes.md#many-clients-on-slow-members); see finding 1 |
| 20 | A script's dry run could be seen, in two ways | `math.randomseed` reached the real run, and wrong guesses could put a script over a limit. [Found by reading](changed-tests.md#promises-that-changed) | Both fixed |
| 21 | A member whose link had recovered was still refused, for 10 s | The same reading | [Fixed](slow-nodes.md#many-clients-on-slow-members) |
| 22 | **Hot keys that were offered too much cost cold transactions too** | [With no fault](audit-runs.md#the-fifth-audit), 5% of the transactions on *other* keys were refused. With faults it was 11 and 12%, and 9% on the fourth audit's code. Hot transactions waited up to 24 s, and beside discovering bodies 41 s | We [built a cure, and did not keep it](overload.md#sparing-cold-transactions). Now [nobody is refused](push-back.md) |
| 23 | **With no fault, a small cluster across distant sites refused work that it could do** | [A hub took any member](audit-runs.md#the-sixth-audit) whose round trip was over 100 ms for a slow one, whatever `widest_rtt_ms` said. The promise as then published allowed that; the one that we set out with did not | [Distance is no fault](slow-nodes.md#a-minority-that-turns-very-slow-at-once) (`50d1c95`) |
| 24 | **What had been refused then waited** | [15.0 s with no fault](audit-runs.md#the-sixth-audits-repeats). It needed only distance, and a hub in another site | Each distant site gets a hub (`ba895d4`); see finding 4 |
| 25 | `cluster fault pause` returned too soon | Two nodes of five acknowledged five requests after the other three were "paused", all within 11.3 ms of the command's return, and then none for 10 s. A paused node answered 10 ms into that period. Of 108 pauses on a crowded machine, 47 left a thread running, for up to 15.8 ms | It waits until every thread has stopped (`99f9b54`). Then none of 97 did |
| 26 | A node refused 3.9 s after a commit | In the simulator (`--long-partitions`, seed 8840354). An acknowledgement that came with the answer to `Attach` did not renew the lease | Fixed, with a story |
| 27 | A cold start was stuck after a write-off | In the simulator (seed 8802090) | It passes since `7bb2b6b` |

## Wrong guesses, and faults of the checks
| We thought | In fact |
|---|---|
| A run that keeps everything through a power cut tests the syncs | With the sync planted away it kept everything too. [Twice](audit-runs.md#power-cuts), only a control showed that our rig could lose nothing |
| Ordinary faults test the cancelling of a remote handoff | With cancelling planted away, they [did not catch it](audit-runs.md#the-fifth-audit). Only runs with short deadlines did |
| Putting off the view that takes a slow leader's role would spare a second stall | Healthy nodes dropped in and out of service meanwhile, and one answered `UNKNOWN`. [That broke a promise](audit-runs.md#the-repeat) |
| Finding 18 was the machine: a neighbouring cluster was mending 59 disks in those seconds | It was ours |
| Finding 1 came from what slow members queue before a hub calls them slow, since most long waits began within a second of the fault | That was one cause of three |
| A refusal for overload needs no check | The audit and the random runs both excused any, so neither could notice finding 23. Both now forbid it |
| A slowed node must answer in 12 s | That limit had been met by refusing its clients, which the fifth promise forbids. When refusals went, it failed at 16.3 s, while other nodes waited 8.9 s at most. Now those clients must commit within 12 s of their links' recovery. Other nodes, and other episodes, keep the old limit |
| Our first two lockers would see a `WATCH` miss a lock | They missed it |
| A spared node answered `UNKNOWN`, said a throwaway script, twice | The request was sent at the end of one episode. Its node was isolated in the next, 8 s before it answered |
| A cut-off node has answered everything 9 s after the cut, said another | That overlooks a published exception. A node with nothing open counts some 8 s from its first request: up to 9.7 s after the cut. We left the script as it was |

Whenever a fault test changed, another of us judged whether it was as strict. [Those verdicts](changed-tests.md) have an entry of their own. [So do the runs](audit-runs.md).
