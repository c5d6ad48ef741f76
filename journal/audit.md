# An audit from outside

## The problem
The simulator and `harbor bench` were written by those who wrote the protocol, and share its code and its assumptions. So the
audit (`crates/audit`) was written from the promises alone, without reading the protocol. It links nothing of Harbor, and knows only
the Redis protocol and the command line.

```sh
scripts/audit.sh                        # clusters of 3, 4, 5, 9, 24 and 60 nodes; a minute or two each
scripts/audit.sh --nodes 12 --seed 9    # the same faults again, though never the same timing
harbor-audit remote --cacert ca.pem quay-a:6379 quay-b:6379 quay-c:6379    # your cluster, and your faults
```
`cargo test` has a short run (`crates/cli/tests/audit.rs`). It took 35 s on two cores shared with six busy loops.

## What is promised, and how it is checked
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

Not checked here: one-way partitions, which the
command line cannot make; expiry, scans and clocks.

## The method
Each write appends its transaction's id to a list, as in Elle, so the order of writes is read off and not searched for. With plain
registers, checking strict serializability is NP-complete. Clients use single commands, `MULTI`, scripts with declared and undeclared
keys, scripts that fail or outstay their turn, and `WATCH` loops; on hot, warm, cold and node-local keys. A node that is cut off holds its
clients up *before* it has anything stale to tell them, so a new client arrives every 40 ms with one read.

Faults come in episodes (`faults/episodes.rs`): kill, wipe, rewind, corrupt, pause, isolate or slow up to the largest minority, half the
time role holders first; one minority's disks straight after another's; blows during recovery; killing everything; changes of
membership; two kinds beyond the budget; and last, three kinds of partial partition. Three more, `crawl`, `stand-in` and `lull`, run only if asked for.

So do three kinds of client. `--lockers` watch only a key that comes and goes, and `--large` write 15 MB at a time. `--library` clients use typed values, deadlines, undeclared bodies
and procedures on the Redis clients' keys. They need nodes that embed the library: `--harbor target/release/examples/library_node`.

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
| Skip the sync | By power loss only: see below |
| Skip the seal; accept a fenced record | **Not found** |

Narrow races are the simulator's to find. The audit also missed a real one, a late revocation that applied a transaction twice, which a
reading of the code found.

## The runs
29 runs, on clusters that began with 3 to 60 nodes: 2.27 million acknowledged transactions, and **no wrong answer**. 24 passed; the other five
are findings 1 to 3. Six ran on a busy 32-core Xeon virtual machine, and the rest each on a 2-core virtual machine, the 60 nodes too.
A cut-off node failed its requests after 8.0 to 8.4 s. No calm `WATCH` loop failed more than 5 times.

**Power loss.** Five virtual machines and a sixth for 20 clients, set up by [the guide](../docs/deploy.md) (TLS and passwords, but no
systemd). A power loss drops what was not synced, as an unsynced file of ours confirmed. The machines lost power one after
another, mostly all five within two seconds; in two rounds, the first went half a minute early.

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

## Findings
1. **A slow leader stalls a healthy majority. Fixed at the third try.** With some 200 ms added to the leader's links, it takes *the others*
   for the slow ones, and deals roles to itself and other slow nodes. The majority committed nothing for 18 s, once at 9 nodes and once at 3.
   No answer was wrong. Our first two fixes failed the audit's 12 s in [the repeat](#the-repeat); [the third](slow-nodes.md) passes the same seeds.
2. **`cluster remove` and `replace` refused a healthy cluster. Fixed.** They counted the nodes that were up just once, and during a view
   change few are ("8 members, of which 2 up"). That left a replacement half done. They now wait, if a majority answers.
3. **Exactly half of a cluster kept committing. Fixed.** With 8 of 16 nodes killed and k = 1, the other 8 were k + f, and served on. That is
   safe, since a new view needs 9, but it is not what we promise. A round now needs a majority as well.
4. **The documents. Mended.** The runbook said to empty a damaged disk only while the cluster serves, but after a power cut it will not serve
   until you have. If *all* disks are empty, Harbor founds a new cluster, and does not refuse. A newcomer counts against the minority.
   `ONCE` has a reply of its own in a block, on which our own client tripped.

## The repeat
Another reader, who wrote neither Harbor nor the audit, repeated it as the last changes landed. Each run had a 4-core virtual machine to
itself, and began with 3 to 60 nodes; each set of fresh seeds covers the script's six sizes. **No run had a wrong answer.** Every failure
came while a minority's links were slow.

| Code | Runs | Passed | Failed, with the longest wait |
|---|---|---|---|
| `4406322` | 23 fresh seeds | 22 | `--nodes 60 --seed 7123`: 12.3 s |
| `fbc7406` | 23 fresh seeds | 21 | `--nodes 9 --seed 8217`: 15.2 s. `--nodes 24 --seed 8221`: 17.8 s |
| `9765627` | 14 fresh seeds | 14 | |
| Those three | `--nodes 12 --seed 9`, which first showed finding 1, 16 times | 16 | None, but waits of 8.6 to 9.5 s |
| `9765627` | The three failed seeds, thrice each | **0** | 14.3 to 19.9 s. In two runs of seed 8221, a healthy node answered `UNKNOWN` |
| `fbc7406`, as a control | Those seeds: 6, 6 and 12 times | 2 | 12.2 to 22.7 s. No healthy node answered `UNKNOWN` |
| `06aa209` | 12 fresh seeds | 12 | |
| `d408485` | 12 fresh seeds | 12 | |

The logs of the three seeds tell one story. The slow leader deposes role holders that answer it late, and deals a view in which it holds a
role itself. That recovery takes 5 to 8 s, and the hand-over takes effect only about when it ends. The former leader keeps its role until an
improving view. `9765627` put that view off, to spare a second stall, and made it worse: healthy nodes meanwhile drop in and out of
service, and one may give up. **That breaks a published promise**, that a node with the majority is never in doubt. So `d408485` takes it back, and the stall remained until we
[changed how the leader judges](slow-nodes.md).

A newly elected leader could not hand over at all. With one of three nodes slowed by 225 ms just after a start, a lone client of a healthy
node waited up to 14.6 s; with a leader 10 s old, up to 4.1 s (two runs each).

The audit does not check, beyond what is listed above: the Rust library; the 10 minutes of a token; backups, forced starts and rolling restarts;
full or slow disks; the limits on sizes; and any cluster of the size that we advertise. It judges the bound on retries from 3 s of calm a run.

## A second reading of changed fault tests
| Change | As strict? |
|---|---|
| Traps 7 and 11 got scripts that reach their traps; a paused member's window is counted in rounds, not bytes | Yes. Each fails when we remove the rule that it guards |
| Traps 4 and 18 sharpened; k expected to be 200; a slower disk in the long change of membership; when a random change counts as done | Yes, by reading |
| Trap 19 was reordered | It gained one order of events and lost the other. Both now run |
| Random runs count newcomers against the minority | It draws fewer faults. The promises now say the same |
| Random runs excuse doubt on the far side of a long partial partition | **No.** It excuses that whole side for the rest of the run, even nodes that reach their hub and the leader. Safety is checked as before |
| That excuse, narrowed (`stranded.rs`) | Yes, by a later reading: only a node that lacks its hub or the leader. It is still a little wider than the promise: 4 s in all, not 8 s on end, and for the rest of the run |
| Trap 19's restored order | Yes, by a later reading: the same steps and assertions as at first |
| The pin token's two stories got a crowd of 12 writers, since a guard now beats one | Yes for the token: assertions and limits are unchanged. But the retry bound lost its lone writer that never pauses. That story is back, and passes |

## The third reader
A third reader, who wrote none of the code, read the audit's checks against its table above, and found that they do what it says. But the audit
sends no pipeline, takes no backup, and runs on one host, where no packet takes a [detour](detours.md). So it was repeated with additions, before
the last changes and after them, on 4-core EPYC virtual machines. **No run had a wrong answer.**

| `harbor-audit local`, 3 to 60 nodes | Fresh seeds | The three seeds that used to fail | Longest wait |
|---|---|---|---|
| `41fc439` | 12 of 12 passed | 9 of 9 | 8.4 s |
| `d2d9c1b` | 9 of 9 | | 8.2 s |
| `18837b7`, the last change to the protocol | 14 of 14 | 9 of 9 | 8.3 s |
| `3f15c15` | 7 of 7 | 3 of 3 | 8.3 s |

**Between hosts**, `harbor-audit remote` ran beside a second client, a throwaway script that is not in this repository. That one sent pipelines of up to 24
appends, reads and `MULTI` blocks, and `WATCH` loops with a pipelined read. It took a backup every 8 s, restored four of them a run, and checked
that each held all that was acknowledged before it began, and no half of a transaction. As a control we emptied every disk: both judges
reported the loss. `remote` judges answers, but not how long they took or who may be in doubt; we read those off the histories.

| Faults | Before (`41fc439`, `d2d9c1b`) | After (`18837b7`) |
|---|---|---|
| 9 nodes on 3 machines: 2% loss; partial, one-way and clean partitions; two power cuts of all three, with 4 disks wiped after each, and `O_DIRECT` refused | 176,172 acknowledged, all kept | 211,014, all kept |
| A network namespace a node. Links between role holders stand still for up to 300 ms, and either end may be killed meanwhile | 9, 12 and 24 nodes: 462,000 packets detoured; longest wait 1.8 s | 9 and 24 nodes: 401,000; 1.7 s |
| The same, cut for 15 s: one link, one way of one link, all into or out of a node, or two halves with one node between | 3 to 24 nodes: longest wait 10.9 s | 9 to 60 nodes: **15.6 s**, with the leader between the halves |
| Rolling restarts, without a pause between nodes | No `UNKNOWN`. In the run that we traced, refusals followed the stopping node | No `UNKNOWN` |
| Rot on the largest minority, with a scrub every 2 s; 8 s later another minority is wiped; four or five times over | All kept, on 3 and 9 nodes | All kept, on 9 |
| A restore of 600,000 keys is killed, 4 of 9 disks are wiped, all restart, and the root dies in the second try | | Every node refused until the end, and then the count of keys was right |

1. **A partial partition can stop everybody for 10 s. [Since fixed](partial-partitions.md).**
   If two halves reach the leader but not each other, it learns which links are dead a view at a time, and a view whose links are
   silent takes up to 2.8 s to fail. Nobody committed for 4 to 9.7 s. The longest pauses came from an *improving* view, which dealt roles across the cut again.
   A cut-off node took 12 s to refuse, where we promised about 8, and a commit took 15.6 s, which the audit's 12 s would fail.
2. **One dead link between role holders pauses everybody for 3 to 4 s. [Partly fixed](partial-partitions.md#still-weak).** Detours only put that off, until TCP gives the link up. The one that
   loses its role may then be dealt to the very hub that it cannot reach, and is cut off though it reaches all others.
3. **A backup begun during a view change failed at once. Fixed:** it waits a little.
4. **A stopping node said that it could not reach a majority. Fixed.**

By reading, a detour cannot change an answer. A copy is opened only if its view, its sender's incarnation and its number are just those that the link
owes next; any other copy is dropped, and a real gap still ends the view. What a sender keeps for copying is bounded in time, but not in bytes.

| Changed test | As strict? |
|---|---|
| The excuse for a partial partition: 7 s on end, not 4 s in all, and until 2 s after the node is back, not for good | Stricter, but for one thing: it also excused the far side while there was *no* leader, and so would have hidden a partition that prevents elections. We took that out, and 24,000 runs pass |
| Random changes of membership must end as the operator last said | Stricter |
| Random runs draw detours, a short scrub and a small backlog | More is covered. The new draw gives every seed another run, but no test pins a seed's fate |
| A newcomer counts against the faults' budget once it is dealt into a view | The test was wrong: it could strike f nodes beside a newcomer that was not whole, which the first promise counts as f + 1. Faults still strike during growth. The same 4,000 seeds draw 23,475 faults, against 23,545 |
| The ledger's three cells are pinned to five nodes each | Yes: that is the layout that they had. With every role holder a hub, those stories are not run; random runs and the audit are |
| A lone transaction on 9 nodes may take 12 hops, not 6 | **No**, but it is no fault test. It records a real cost of the new layout |
| The sizes of cells that dealing must give | Yes: the old cases remain, with the size set, and the new layout has its own |

## A reading of hails, soundings, the lobby and tellers
| Changed test | As strict? |
|---|---|
| Two hubs that cannot talk: two views in all, not three | Stricter |
| The story of a view change's backlog, and a third of the random runs, narrow the hub's window in place of the member's | Yes. No assertion changed, and this window binds at all times |
| The two unit tests of the member's backlog went with it | **Not quite.** Four stories test the lobby, but nothing replaces the bound of 3 s on holding back. A blocked window lets in a windowful every 200 ms |
| The audit ends with three partial partitions | More is covered, and each seed keeps its earlier episodes in their order. In two halves only the leader must commit; that all others do is left to a story |

The reading found no wrong answer, and three faults, all fixed: [a sounding that was thrown away](partial-partitions.md#what-our-first-version-hid); 256 KiB reserved for each
of 2,048 strangers that sent a greeting slowly; and a `nice` set by the id of a thread that might have ended.

## The fourth audit
One who wrote none of the code ran the audit again after those changes, on a 32-core Xeon virtual machine, with up to six clusters side by side and at times
a build. Every seed was fresh, and none was run twice. **No run had a wrong answer.** Of 23 that came to a verdict, with 3.8 million acknowledged transactions, one failed, on time.

Tellers need more than 9 hubs, and **the default plan never has them**: even 120 nodes get 5 to 7, since the audit makes one rack a site. So some runs gave
`--harbor` a script that adds racks or a setting to `cluster up`.

| `harbor-audit local` | Seeds on `5711650` | On `ea3071f` | Longest wait |
|---|---|---|---|
| The default plan: 3, 5, 9, 24 and 60 nodes | 116081 | 626919 | 8.4 s |
| 120 nodes; every kind of episode, shared between two runs | 203088, 203089 | | 8.1 s |
| The same in 12 racks, with tellers | 307244, 307245 | 1005739, 1005740 | 8.4 s |
| The default plan on 24 nodes with `cell_size = 2`, with tellers | 203090 | 1005741 | 8.2 s |
| 600 nodes in 24 racks; `--episodes minority` | | 1219561 | 1.7 s |
| 9 nodes and 800 clients; all but the last with `cell_size = 9`, so that one hub's lobby fills | **506765 failed** | 728906, 728907, 728908 | **13.3 s**; 11.5 s |

Two longer runs of 600 nodes (917001, 1115760) met our limit of three minutes, and **have no verdict**. After each episode the audit commits on every node in turn, which there takes over 30 s.

**Partial partitions with a second fault.** A throwaway script harmed 5 to 36 nodes under `harbor-audit remote`, in 40 episodes: random dead links; the leader cut from role holders; one hub cut from
half the hubs; cuts between sites that come and go; and such a cut with a hub killed or paused, or the leader killed. No node that ran took over 8.7 s to answer, and none with all its links said `UNKNOWN`.
Commits paused for 4.6 s at most, but once for 14.1 s, which the script failed (5 nodes, seed 307244). It had killed the only node between two pairs, so there was no majority, and refusing was right.

**Overload and hot keys,** by `harbor bench`. All nine runs verified, no node died unbidden, and no node that was spared left a transaction unanswered.

| Load | Nodes | Faults | Most retries |
|---|---|---|--:|
| 400,000 a second, of which 40% or more are refused | 24, 120, 600 | Hub, root and leader killed or paused; on 24 and 120, the largest minority is then wiped | 2 |
| The same | 120 | Two sites lose each other for 12 s. Commits paused for 3 s | 1 |
| Ten hot keys, and storms on one of them | 24, 120 twice | Hub, root, site, leader and the key's holder killed or paused during a storm; then the largest minority is wiped | 1 |
| The same, and 100 bodies a second that discover those keys | 9, 120 | The same | 7 |

1. **Under 800 clients a script committed after 13.3 s, where the audit allows 12.** [Since fixed](#after-the-fourth-audit). The run was `--nodes 9 --seed 506765 --clients 800 --episodes
   minority,flurry,partition,blackout,minority,relay,halves,dead-link`. Scripts that declare no keys wait 3 to 6 s under that load even between faults. Then, just after a view for dead links,
   commits fell from 1,500 a second to about 100, for 5 s. A neighbouring cluster was mending 59 disks in those same seconds, so we suspect the machine, but have not shown it.
   In that run, too, a cut-off node refused a script after 12.8 s, of which nearly 5 had passed before the cut. The promises bound neither wait.
2. **A few bodies that discover hot keys hold up all who want those keys.** [Since eased](#after-the-fourth-audit). On 120 nodes the declared transactions on the ten keys waited about 0.1 s at most in a calm second. With the 100 discovering bodies a
   second, they waited up to 7.7 s with no fault at all, and up to 32 s in the run with faults, when the machine was busier. The counters point to guards and the pin token. The bound on retries held.

Not covered this time: more than one host, and so detours and hails; one-way cuts; power loss; TLS; backups; and changes of membership or blackouts at 600 nodes.

### After the fourth audit
Both findings had [one cause](discovery.md#hot-keys). The second is only eased: after a storm, on real processes, some requests still wait 6 to 11 s. The author of the fixes ran the first finding's command again, unchanged, up to three side by side.

| Seed | Before | With new guards and dry runs | Also with [curfews](slow-nodes.md#many-clients-on-slow-members) |
|---|---|---|---|
| 506765 | **13.3 s** | 8.5 s | 8.9 s |
| 490393 | | 8.6 s | |
| 867139 | **37.7 s** | **24.7 s** | 8.4 s |
| 286001, 158897 | | | 8.5 s, 9.5 s |

So a fresh seed found a third fault, an old one: four slow members jammed everybody's lines. No run had a wrong answer.

The pin token's two stories now run with guards turned off, since a guard beats their crowd and they would never reach the token. Their workloads and assertions are unchanged. So that random runs still reach it, every fifth seed has no guards.

## A reading of guards, dry runs, curfews and leaps
One who wrote none of it read every change to a test or a promise from d367c10 to c8b7684, and broke rules on purpose to see what noticed. The audit itself did not change.

| Changed test | As strict? |
|---|---|
| The excuse for a partial partition counts through changes of leader and hub | The old one was wrong: it blamed a node that had heard no leader for 8 s. The new one is **a little wider**, as it must be: up to half of a spell may have another cause. But with nodes giving up after 6 s, both fail the same 23 of 400 skewed seeds |
| Skewed campaigns, and a small machine's share of seeds | More is covered. Ordinary seeds draw the same faults, and as many run |
| The token's two stories run without guards | With guards both fail, having no token to test. Without, one fails if a fenced holder keeps its pins, and the other if pins hold nobody back. **Neither notices if the holder loses its rank over wards.** Random runs do (41 of 2,000), and now a unit test |
| Every fifth random seed has no guards | Yes, though a fifth fewer run as we ship. 374 of 2,000 seeds reach the token, against 265 with guards on in all |
| The silent fall of a heralded turn is hunted in storms | Stricter: it must be caught as a lost update or a mixed state, and the same storms must pass without it. At one catch in 6,000, the old hunt would have missed once in 30 |
| The packet fuzzer mangles three times in four inside the batch | Yes, by reading. The rest is mangled whole as before, and now some illegible packets are delivered too |
| A counter's name, and a packet spelt out in the network's tests | Yes: no assertion changed |
| The new story of a leader that gives way | **It passed without the rule.** Its wiped nodes were never readmitted, so the leader just lost its majority. It stays under a true name, and a new one fails without the rule. There a commit waits 7.4 s |

| Changed promise | Was it kept? |
|---|---|
| No client can see anything of a dry run | **No, twice. Fixed.** A `math.randomseed` reached the real run, through C's generator. And wrong guesses could put a script over a limit. Errors, endless loops and memory leave no trace. A script may still wait for a key that it does not need, and the promise now says so |
| A member whose round trip is over 100 ms may be refused | This widens what counts as overload: it is refused idle objects too. And **one whose link had recovered was still refused, for 10 s. [Fixed](slow-nodes.md#many-clients-on-slow-members).** A member that is starved of processor time looks slow, and is refused while it is so and lines are long |
| A cut-off node's oldest transaction may wait 11.5 s | Weaker than 8 s, in return for not refusing early. The audit still allows 12 |

Random runs accept `Overloaded` from any node at any time, so only stories can find a needless refusal.

## The fifth audit
One who wrote none of the code ran the audit again after leaps, the new guards, dry runs, curfews, packed messages and the quicker view change. It ran on a 32-core Xeon virtual machine, with up to five clusters side by side and
often a build. **No run had a wrong answer.** No node that was spared said `UNKNOWN`. One kind of fault failed the audit's 12 s, and has since been fixed.

**Chases.** A dry run finds the keys of the audit's scripts, so those now seldom lose a run. `--chasers N` adds clients whose script reads three lists of 16, and the last id in each decides which is next. The checker works the path out again
from the answer. There are none by default, so that every old seed keeps its load.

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

**Leaps.** Ordinary faults seldom strike a turn that has been heralded: a run has thousands of leaps, and a handful are recanted. So we also ran cells of 5, a turn deadline of 10 ms, and 15 bodies a second that overrun it on the hottest key.
Each run of `harbor bench` had 120 nodes in 12 racks and three hot keys. For 45 s the member that last ran on one of them was killed, wiped, paused or isolated, 70 to 80 times. Under `harbor-audit remote`, a throwaway script
killed, paused, isolated or slowed 12 members with no role at a time, and cut such members off from each other. It had 63 nodes in 9 racks, 300 clients and 8 chasers.

| Run, on `614a653` | Seed | Leaps | Recanted | Verdict |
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
| *Recanting planted away* in `614a653`: `bench` | 294007 | 5,699 | | **Not caught** |
| *The same*, with short deadlines | 876829 | 4,250 | | Caught: a value that no transaction committed |

So only the runs with short deadlines say much about recanting.

1. **A large minority that turns very slow at once held healthy nodes up for over 12 s. [Fixed](slow-nodes.md#a-minority-that-turns-very-slow-at-once).** The script slowed the largest minority, none with a role, for 6 to 14 s, and another a second after each healing.
   No published promise bounds this wait, but the audit allows 12 s. The table is of `65c558f`. With the code of the fourth audit, the first row's clients gave up, at about 22 s, in every episode.

   | Nodes, clients, seed | Round trips of the slow | Chasers | Longest wait |
   |---|---|--:|--:|
   | 9, 300, 531994; one hub | 120 to 800 ms | 8; 0 | **16.4 s**; 9.3 s |
   | 15, 600, 665075 | 120 to 800 ms | 8; 0 | **Over 20 s**, in both |
   | The same | 160; 300; 600 ms | 0 | 7.9 s; 10.9 s; **14.8 s** |

   Most of the long waits began within a second of a fault's start, and they grow with the round trip. So we suspected what slow members put in the lines before a hub calls them slow, which was one cause of three.
   Run again unchanged by the author of the fix, the four that failed had waits of 5.2 to 6.8 s. The fault is now the episode `crawl`, which no default plan has, so that old seeds keep theirs:
   `scripts/audit.sh --nodes 15 --clients 600 --chasers 8 --episodes crawl,crawl,crawl,crawl,crawl`. With seed 557094 that fails the code from before the fix.
2. **Hot keys that are offered too much cost cold transactions too.** The first `bench` load was more than its three keys could do. With no fault at all, 5% of the transactions on *other* keys were refused, as members narrowed their intake.
   With the faults it was 11 and 12%, and 9% on the code of the fourth audit. Hot transactions waited up to 24 s, and beside the discovering bodies up to 41 s. The promises allow all that. We [built a cure, and did not keep it](overload.md#sparing-cold-transactions).

Not covered this time: more than one host; one-way cuts; power loss, and so whether the paced removal of segments is safe under it; TLS; backups; and leaps that are recanted often, as seen through the Redis protocol.

## The sixth audit
One who wrote none of the code ran it on `56bebfa`, after the fix for a very slow minority, the new hand-over of the lead, and slices. **No run had a wrong answer,** and each but the control
passed its checks. But the fifth promise, as we first set it, is not kept between distant sites. The audit stopped at that finding. No run was repeated.

**On one machine,** a 32-core Xeon, with up to eight clusters side by side. No node that was spared said `UNKNOWN`.

| Run | Seed | Longest wait |
|---|---|---|
| The fifth audit's slow minority, with its script unchanged: 9 nodes, with 8 chasers and with none | 531994 | 6.1 s; 5.8 s |
| The same on 15 nodes; and with all round trips at 600 ms | 665075 | 6.4 s; 5.4 s; 5.8 s |
| The same on 15 nodes, with 7 s of calm after each of eight episodes. In four, a hub is killed as well | 912508 | 6.7 s |
| The default plan on 3, 5, 9, 24 and 60 nodes; 8 chasers on 9 and 24 | 800034 | 8.2 s |
| The default plan on 12 nodes, with 3 slices and 4 chasers. Only some 1,700 requests went in convoys | 572986 | 8.6 s |

The slow minorities were refused 34,600 times, some 4,500 of them when already in line or parked, and nothing that was refused was applied. In the run with calms, no spared node
refused anything, and the last refusal came at most 0.41 s after a healing.

**Between hosts:** three 1-core EPYC virtual machines, and a fourth for `harbor-audit remote`. Each had three nodes, with TLS, and `O_DIRECT` refused. A throwaway client wrote values of 64 KiB in waves,
deleted 49 in 50, and at the end checked every one. A preloaded library logged each removal of a segment, and could freeze a node straight after one, before it synced the directory.

| Faults | Acknowledged | Verdict |
|---|--:|---|
| None, to time the waves | 10,907 | All kept |
| All lose power five times while segments are being removed: thrice with nodes frozen, and twice with 4 disks then wiped. One machine does thrice, but only once amid its removals | 45,823 | All kept |
| Rounds paced at 0.3 ms, so that removals follow a trim closely, and 2 slices. All lose power thrice, with 7 to 9 nodes frozen; twice, 4 disks are then wiped | 31,542 | All kept |
| *The control: syncs do nothing,* and all lose power | 3,855 | Caught: 439 appends lost |
| Nine faults of about 15 s: cuts between two of the three machines, one-way cuts, a clean cut, 2% loss with two of those, and a machine slowed by 400 ms. 41,800 packets detoured | 49,971 | All kept. Longest wait 8.7 s; commits paused for 3.3 s at most |
| `harbor bench`, seed 593936: 12 nodes without TLS, 2 slices and 0.5% loss. 15 faults, of which 9 struck a slice. 248,000 requests convoyed | 357,634 checked | Verified; 2 retries at most; longest wait 10.1 s |

After a power cut, clients sat on silent connections until they gave up, at 22 s. Nothing else waited over 12 s in the first such run; we did not look in the second.

1. **With no fault at all, a small cluster across distant sites refuses work that it could do. [Since fixed](slow-nodes.md#a-minority-that-turns-very-slow-at-once).** A hub takes any member whose round trip is over 100 ms for a slow one, whatever `widest_rtt_ms` says, and at
   such distances an ordinary wait counts as a jam. [The published promise](../docs/promises.md) allows that. The one that we set out with lets only an overloaded node refuse, and only before it accepts. Distance
   is no failure, so it never stops. Neither the audit nor random runs can notice, since both excuse any refusal for overload. These are 30 s of `harbor-audit remote`, after `cluster up --rtt-ms 0.2,0.5,150`:

   | Nodes, sites, clients | Acknowledged | Refused |
   |---|--:|--:|
   | 3, 3, 6 | 1,474 | **64** |
   | 3, 3, 32 | 3,022 | **610** |
   | The same on `5609918` | 2,713 | **628** |
   | 5, 5, 32 | 2,810 | **788** |
   | 3, 3, 32, with `turn_deadline_ms = 600`; with `cell_size = 1` | 2,311; 2,199 | 0; 0 |
   | 9, 3, 32, where each site has its own hubs | 2,396 | 0 |

   Where slowness *is* a passing fault, the promise holds: the refusals end with it.

**Changed tests,** read from `7b497a5` to `56bebfa`. No existing fault test's limit, timing, workload or seed changed, and neither did the simulator's judge. One story of a split vote gained a message's new field. Random runs and the
fuzzer gained a number of slices, which is 0 for the old ones. `crawl` leaves the default plan before the shuffle, so old seeds keep their episodes. The new planted bug is hunted in a test of its own.

Not covered this time: the new hand-over to a node that reaches the absentees, on real processes; slices on more than 12 nodes or above 5,200 a second; the episode `crawl` itself; more than 60 nodes;
removals under power loss on the `O_DIRECT` path; and backups.

### Repeated
Another who wrote none of the code repeated it on `50d1c95`, the fix for that finding, on the same Xeon, with up to ten clusters side by side and simulations at idle priority. **No run had a wrong answer,
and the refusals are gone. But one new run failed its limit of 12 s on a wait, and that was not fixed until [the next repeat](#repeated-again).** Every run had a verdict. The old scripts were unchanged but for their paths.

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
| The same at 20,000 a second, with chases, whose guards opened 27,000 convoys | 259316 | 1,377,758 verified; 4 retries at most | |
| **New: 5 nodes in 5 sites 150 ms apart, two of them slowed eight times;** 32 clients and 2 chasers | 252497 | **Failed:** three chases on a spared node waited over 12 s, and then committed | **14.6 s** |

The two runs with slices shared the machine. For some 4 s, soon after the wiped nodes came back, they refused 35,000 and 27,000 transactions. To see whether sharing was the cause we ran the first again alone: 2,094,277 verified, and 15,000 refused.

**What was refused now waits.** The failure needs no fault, only distance and a hub in another site. These runs are at 150 ms, and only the first row has faults. `harbor-audit remote` sets no limit on a wait, so it passed them all.

| Nodes, sites, clients, chasers | On `56bebfa` | On `50d1c95` |
|---|---|---|
| 5, 5, 32, 2: the run that failed | 4.6 s; spared nodes refused 1,060 | **14.6 s;** spared nodes refused none |
| The same with no fault, for 75 s | | **15.0 s;** 4 chases over 12 s, and nothing else over 5.6 s |
| 5, 5, 256, 0, for 30 s. Run again to keep its history | 10.9 s; 36% refused | **Over 20 s,** where clients give up: 3 did, and then 10. None refused |
| The same for 90 s | | **Over 20 s:** 31 of 10,126 gave up, and 1% waited over 12 s. The median was 2.2 s |
| 9, 3, 256, 0, where each site has its own hubs | | 10.5 s; none refused |

No published promise bounds one transaction's wait, and we saw no starvation. Of the 25 writes given up in the 90 s run, 20 showed in a read within 36 s of being sent, three on keys that are seldom read showed later, and two `EXEC`s were not applied.
But such a cluster is overloaded, and does not say so.

Not covered: anything between hosts, so real power cuts; backups; more than 60 nodes; the default plan between distant sites; distant sites with `widest_rtt_ms` unset; and the count of retries
in the long waits. Our counters do not say which rule caused each hand-over.

### Repeated again
A third who wrote none of the code repeated it on `ba895d4`, which gives each distant site a hub. It was the same Xeon, with up to 15 clusters side by side and simulations at idle priority. Each history was checked for
promises 1 to 4: nothing acknowledged is lost, one serial order, nothing refused is applied, and no `UNKNOWN` from the majority. Of the fifth we saw only refusals, waits and `WATCH` loops.
**No run had a wrong answer, and the long waits of the run that failed are gone. But one new run failed the limit of 12 s, across two faults in a row, and that is not fixed.** Every run had a verdict, and none was run twice on one commit.

The run that failed strikes only nodes with no role, and now there are none. So it shows that the waits *with no fault* are gone (15.0 s before), and nothing about faults. We added two variants with the same limits,
which strike the largest minority whatever its roles. All but the default plan are at 150 ms, with a site for each node unless the row says otherwise. The seeded ones among them have 32 clients and 2 chasers.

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

- **The failure.** The seven were on two nodes that were isolated for some 7 s, too short to give up. Within 1.5 s of the healing three other nodes were killed, and commits paused again. The promises allow that: a second fault
  can start the count again. But it is the new layout's price: every node holds a role, so nearly every fault pauses everyone. On `50d1c95` the same kill paused nobody.
- The script also flagged an `UNKNOWN` from a spared node in that run. That is its own mistake: the request was sent at the end of one episode, and its node was isolated in the next, 8 s before it answered.
- **In the slowed runs, spared nodes refused 24, 38 and 18 transactions.** We traced 74. Each came within 5 s of an episode's start, from a node that had lost its hub's role in an earlier one. Probably the hub that it had
  borrowed was the one slowed, which the fifth promise allows; we did not confirm that.
- With 256 clients such a cluster is still overloaded, and seldom says so. Those runs set no limit on a wait.

Not covered: anything between hosts, so real power cuts; backups; more than 24 nodes; wiped disks, partial partitions and changes of membership between distant sites; faults where a distant site has several nodes;
starting the new layout on disks written under the old one; `widest_rtt_ms` unset; and the count of retries.

### The last repeat
A fourth who wrote none of the code ran it on `3042726`, where a node that is back in touch counts its patience afresh, and then with the same scripts and seeds on `fa75a9a`, the last fix, where it does so only once.
It was the same Xeon, overfull, with up to 24 clusters side by side. The promises checked are those of the repeat before. **No history lost a write, broke the serial order or applied what was refused. But nine runs failed, three of them on the last fix,
and only the first finding has been fixed since.** Every run had a verdict, and none was run twice on one commit. Times are the longest waits.

| Run | Seed | On `3042726` | On `fa75a9a` |
|---|---|---|---|
| The default plan on 3, 9, 24 and 60 nodes | 338372 | All kept; 8.3 s | All kept; 8.5 s |
| **The same on 5 nodes** | 338372 | **Failed (2):** 12.8 s | **Failed (1):** five acknowledgements without a majority; 8.2 s |
| The root is wiped, and the rest are split but for one node between: 5, 9 and 15 nodes | 649008 | All kept; 8.6 s | All kept; 8.9 s |
| The slow minority on 15 nodes: with 8 chasers, with none, and at 600 ms | 665075 | All kept; 8.2 s | All kept; 6.8 s |
| **The failure of the repeat before,** unchanged: 7 distant nodes | 9968 | **Failed (3):** 18.4 s | **Failed (3):** 12.9 s |
| 5 nodes in 3 sites are stopped under load, and `widest_rtt_ms` goes to 150 or back, four times: 1 hub, then 3. Stopped cleanly; killed; killed with 2 disks wiped. Up to 20,000 keys are compared through every node | 726238 | All kept | All kept |
| *Flaps:* the largest minority is cut off for 5 to 7 s, healed for about 1 s, and cut off for 13 to 15 s; four or five times. 3 nodes | 433983 | All kept; 8.7 s | All kept; 8.3 s |
| 9 nodes | 433983 | **Failed (2):** 16.6 s | All kept; 8.6 s |
| 24 nodes | 433983 | **Failed (2, 4):** 18.6 s | **Failed (4):** 8.3 s |
| 5 nodes, 150 ms apart | 433983 | All kept; 17.6 s | All kept; 15.9 s |
| 7 nodes, 150 ms apart. On `ba895d4`, to compare: all kept; 18.5 s | 433983 | **Failed (2):** 19.0 s | All kept; 17.2 s |
| The same with three short cuts before the long one, thrice | 433983 | **Failed (2):** 55 clients gave up | All kept; 12 clients gave up |
| Eight short cuts, on 5 and 7 distant nodes and 9 near ones, with further clients that send `INCR` and never give up. Their limit was the published 23 s, and 1 s more | 433983 | | All kept; 13.5, 20.8 and 7.9 s |

The flaps' limits were set beforehand: a cut-off node acknowledges nothing, has answered everything 9 s after the last cut, and from then on refuses within a second. **None acknowledged anything.** They set no limit on a struck node's whole wait,
and every distant one would fail the usual 12 s.

1. **Two nodes of five acknowledged five requests after the other three were paused,** all within 11.3 ms of the pause command's return, and then none for 10 s. We think that the test is wrong: the command sends `SIGSTOP` and does not wait, and
   an answer from a "paused" node came 10 ms into the same period. On a crowded machine we then paused nodes 108 times. In 47 a thread had not yet stopped when the command returned, for up to 15.8 ms. [It now waits](#after-the-last-repeat).
2. **The whole machine stalled for some 7 s,** probably on its disk: the fault commands of several clusters hung at once. A node does not count time for which it did not run, so those that were cut off then gave up late: after 12.8 s in the default plan, and
   9.3 to 9.9 s in the flaps. That cause is inferred from the timing. The 9 nodes' failure was at another time, at 9.09 s against the limit of 9, and is unexplained.
3. **Two faults in a row between distant sites still make requests wait over 12 s.** The 12.9 s is the earlier case, a cut and then a kill; those requests committed. The 18.4 s was across two cuts. The promises allow both.
   On `3042726` the script also repeated its false report of an `UNKNOWN` from a spared node.
4. **The new script overlooks a published exception.** Nodes with nothing open at the cut counted from their first request, and gave up some 8 s after it: on `fa75a9a`, up to 9.7 s after the cut. We left the script as it is.

**The 23 s is not shown for every transaction.** In the runs with eight cuts, 43 requests of the audit's own clients, whose keys are contended, were given up after 20 s, so we do not know how long they would have waited. Any commit on a node starts its count again.

Not covered: anything between hosts, so real power cuts; one-way cuts; backups; more than 60 nodes; a quiet machine; a flap that restores only the hub or only the leader; nodes that disagree on `widest_rtt_ms`; and the count of retries.

### After the last repeat
`cluster fault pause` now returns only once every thread has stopped (`99f9b54`), and the audit is unchanged. A fifth who wrote none of the code read that fix, and ran these beside the test suite. All passed, with waits of 8.7 s at most:
the default plan on 5 nodes with seed 338372; on 3, 5, 9 and 24 nodes with 115111; and twelve majorities paused or killed, with 555187. None of 97 pauses left a thread running. Findings 2 to 4 stand as they are.

## After the sixteen bugs
The audit gained the checks on refusals and deadlines, `stand-in`, and the three new kinds of client. Against `07b6fc3` it now finds 1,436 refusals in two crawls, a replaced process that goes on, and a `WATCH` that misses
a lock. Our first two lockers missed that last one. The runs below are of the development profile, on a 32-core Xeon at a load of 60 to 120. **No history had a wrong answer, or a refusal on the majority's side. Four runs failed the 12 s.**
Times are the longest waits.

| Run | Seed 871374, on `e80c811` | Seed 728880, on `6080463` | Seed 205590, on `24f200d` |
|---|---|---|---|
| The default plan on 3, 5 and 9 nodes, with lockers and library clients | All kept; 8.7 s | All kept; 8.5 s | All kept; 9.0 s |
| 24 nodes, with lockers. The first grew to 27; the others had a stand-in, and no change of members | All kept; 8.7 s | All kept; 8.7 s | All kept; 8.2 s |
| Four stand-ins, a relay and a blackout: 3, 5 and 9 nodes | All kept; 1.7 s | All kept; 2.0 s | All kept; 1.3 s |
| Five crawls: 15 nodes, 600 clients, 8 chasers | **Failed (1):** 16.3 s. By the new check\*, 6.2 s | All kept; 7.8 s by the new check | **Failed (4):** 14.8 s by the new check |
| Three large clients, seven episodes, 5 nodes | All kept\*; 9.0 s | All kept; 9.3 s | All kept; 8.5 s |
| **The same on 9 nodes** | **Failed (2)\*:** 13.9 s | | |
| **1,500 clients on 3 nodes,** a third of them the library's; four episodes | **Failed (3)\*:** 16.1 s | | |

\* On `c11e4ba`.

1. **The check was wrong, and is replaced.** Every wait over 12 s was on a slowed node, and the others waited 8.9 s at most. The old limit had been met by refusing those clients, which the fifth promise forbids.
   Now they must commit, within the same 12 s from when their links recover. Other nodes, and other episodes, keep the old limit.
2. **A rebuild of large values loses its new homes. Not fixed.** Twice, three views in a row ended after 1 to 2 s, each with a role holder taken for lost while it recovered, so commits paused for 10 s and more.
   We think that a home does too much in one poll. Here a fresh 128 MiB of huge pages took up to 0.7 s to touch, and a role holder may be silent for 0.4.
   To tell the profile's share we ran a release build of `6080463` once, with that seed. It passed, with a pause of 4.6 s at the first blow and a wait of 9.2 s.
3. **Undeclared bodies on hot keys wait long under overload. Not fixed.** Most of the late requests were those. They committed, unless their node was killed first, and no library body had over 6 retries. No promise bounds that wait.
   Of 2,438 missed deadlines, 99% were told within 0.1 s, and the last after 0.32 s.
4. **In a crawl, two requests on nodes that were *not* slowed waited 14.8 and 12.9 s. Not fixed.** Both were sent some 3 s into it, and answered 5 to 7 s after the links had recovered, while the slow nodes' backlog drained.
   The machine's load was at its highest then, and the log by origin had just come in. We have not told those causes apart.

## After the ring
One who wrote none of the code repeated it on `2450e01`, on a 32-core EPYC virtual machine at a load of 27 to 88. **No history had a wrong answer, or a refusal on the majority's side.
The crawl still fails the 12 s when the machine is overfull.** Times are the longest waits.

| Run | Seeds | Verdict |
|---|---|---|
| The default plan on 3, 4, 5, 9 and 24 nodes, with lockers, and library clients or chasers | 859369, 316692 | All kept; 9.1 s |
| Stand-ins on 3, 5 and 9 nodes; large values on 5; five crawls | The same | All kept; 1.1, 8.9 and 10.0 s |
| The default plan on 9 nodes, beside a throwaway client that checks `KEYS`, `SCAN` and backups against its acknowledged pairs of keys | 640211, 316693 | All kept, in 793 listings |
| Finding 2 above, `--nodes 9 --large 3 --episodes minority,relay,flurry,blackout,partition,minority,flurry`: four times, and twice in release | 871374 | All kept; 8.8 s |
| Finding 4, `--nodes 15 --clients 600 --chasers 8 --episodes crawl,crawl,crawl,crawl,crawl`: four times, at a load of about 30 | 205590 | All kept; 10.5, 7.7, 11.0 and 10.4 s |
| **The same nine times more,** at a load of 30 to 88 | 205590 | **Three failed:** 12.1, 13.3 and 14.1 s |
| The sixteen bugs' own scripts. Bug 2's now expects `UNKNOWN`, and that the old process stops | | No anomaly |
| The README's first example, 3,000 at once; 1,000 buyers of the first free seat. On one node and on three | | 0.23 and 0.50 s; 0.43 and 0.84 s |

Finding 2's episodes had not been written down, so these are our own. They also pass four times of four on the code before `67be50e`, and so do not show that it is fixed.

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

| Changed test | As strict? |
|---|---|
| `Fade` | Stricter. It excuses only the home that it cuts off, which counts against the minority |
| [The second reading's](review-of-fixes.md) tightenings; `36b47e8` | Stricter, by reading. A crawling node's wait during its crawl has had no limit since `779c5be`, as the fifth promise now says |
| Trap 5 | Yes. The old story's epoch is stored, and now rightly counts on both shards; a second story drops it. It fails if a home applies early |
| The interrupted rebuild | Yes. The old timing no longer interrupts one. The new one resumes midway, and fails if that skips epochs |
| Trap 8, and the turn that is pre-granted again | Yes. Under the ring the old stories miss their situations. The new ones fail without their rules |
| The judge's list of schedulers; `2450e01` | Yes. The second makes modelled machines keep the time to give up that a run sets, and its story fails without it |
| The random plan's new intervals | As strict, but no run paced the tree and not the cells, as a cluster with cores to spare does. A sixth now do |

The audit itself still does not check scans, backups, expiry, clocks, the limits, a forced start, one-way cuts, or a loss of power.

## After snapshots, procedures and the lease
Another who wrote none of the code read all changes since `2450e01`, and repeated the audit on a 32-core virtual machine. **No history had a wrong answer, or a refusal on the majority's side.
Four crawls failed the 12 s while another test flooded their disk.** Times are the longest waits.

| Newly promised | Checked by |
|---|---|
| A call takes effect once, and a missed deadline means not at all | Half of the library's transactions are calls. With `RerunHostedCall` planted, one is applied twice. `HostExpiredCall` was **not found** in one run |
| A snapshot is fresh, and a body may outgrow it | Every plain read; and library bodies that declare only their reads |
| A hub that is cut off answers no read, even while nobody writes | `lull`. With `AnswerRollCallAlone` planted, it finds a cycle |
| A cold start without one member of an even cluster, or without those written off | `blackout` |
| A hub flushes for its members; a shard is rebuilt while others serve | The runs below, but with no loss of power |

| Run | `ad96203`, seed 396814, load 60 to 90 | `229c045`, seed 754963, load 15 to 45 |
|---|---|---|
| The default plan on 3, 4, 5, 9 and 24 nodes; on 9 beside listings and backups | All kept; 8.6 s | All kept; 8.3 s |
| Stand-ins; large values, and their old seed 871374 | All kept; 1.1 and 8.8 s | All kept; 0.7 and 8.1 s |
| 48 library clients on 4 and 9 nodes, with lulls (first with seed 5511) | All kept; 8.6 s | All kept; 8.1 s. Hubs ran 13,294 calls |
| The default plan on 9 nodes with `shared_flushes` | | All kept; 8.1 s |
| Five crawls | All kept; 11.6 s | **Failed (1):** 15.0 s |
| Five crawls, seed 205590 | All kept; 10.6 s | **Three of four failed (1):** 13.5, 13.6, 11.9 and 13.7 s |
| The same four times more, with no other test running | | All kept; 7.3, 9.0, 6.7 and 7.4 s |
| The sixteen bugs' scripts | **One failed (2)** | No anomaly |

Between those commits, a throwaway client killed a hub and all standbys eight times under reads, counters and `KEYS`: five shards were rebuilt in a live view, and every answer was right. Of 10,700 fresh random runs, **two failed (3, 4).**

1. **The crawls ran side by side with a script that writes gigabytes.** In all four, the waits over 12 s span the same quarter of a minute by the wall clock, in one before any fault. Outside it, none was over 9.9 s.
   We infer that the disk stalled them. That does not show that the crawl's older failures on an overfull machine are cured.
2. **Bursts of large values on 4 of 7 distant nodes cost a view change,** at a load of 85. Nothing was refused or lost. The cause is unknown, and five later runs had none.
3. **A node refused 3.9 s after a commit** (`--long-partitions`, seed 8840354). An acknowledgement that came with the answer to `Attach` did not renew the lease. Fixed, with a story.
4. A cold start was stuck after a write-off (seed 8802090). It passes since `7bb2b6b`.

| Changed test or promise | As strict? |
|---|---|
| The audit's `blackout` | **No.** It no longer demanded a start with every node, harmed disks among them. It now demands both |
| `large_values.rs` | **No.** After it had once ended in doubt on a busy disk, a new default gave it a lease of 200 s. It has its 8 s again, and that failure is unexplained |
| The lease: `stranded.rs`, four stories, and the fourth promise's fine print | Yes for the new text, which **promises less:** a node that is cut off during a pause may give up under 8 s after its cut |
| The slow link in `isolation.rs` | Its limits were raised after its first draft failed. The 500 ms is the target for `limp.toml`; the sixth is fitted, so it shows only a regression |
| A repaired disk ends a frozen twin; the Redis checker may search 16 times as long | Yes. No assertion changed, though a twin no longer returns after a repair |
| Standbys and slow holders in the views' tests; exact counts of retries; the sites that get a hub; the split root's tests | They follow changes of design. No promise lost a check |
| Calls in doubt; snapshots in stories; traps 35 and 38; the rot story; the starving writer; new random draws; the stability check | Yes, or stricter, by reading |

## Power cuts with the log by origin
30 nodes on three virtual machines, with TLS, and 60 clients of `harbor-audit remote` on a fourth. All three machines lost power together, under load, three times in each run. After the second and third cuts one machine's
ten data directories were emptied. The code was 18e27bd with tracing added. The runs are by one who changed the disk code that day, so they are not an independent check.

These machines keep every direct write, so each way of writing needs a rig, and a control that shows that the rig can lose data.

| The log writes | Rig | Acknowledged | Verdict | Control, with one cut |
|---|---|--:|---|---|
| Through the page cache | `O_DIRECT` refused by a preloaded library | 33,867 | All kept | Segments never synced: 28 of 30 disks came back empty, and the cluster refused to serve |
| Directly, with [shared flushes](shared-flushes.md) | ext4 on a loop device, whose file is in the page cache | 15,850 | All kept | Hubs never flush: 219 acknowledged writes lost |

In the second rig the power cannot be cut while the loop device is mounted. So the nodes are killed first, all within moments, and the device is told to ignore flushes before it is unmounted.
**Our first version left out that last step,** and kept all of 22,012 writes. So did its control: something in the unmounting had flushed the device.
