# The simulator

**The problem.** Harbor's promises are about what happens in windows of a few hundred microseconds: a power
cut between two syncs, a rewound disk that meets a new view. Real processes hit such a window seldom, and
never twice. We needed runs that are cheap, that repeat exactly, and that check every promise; and we needed
to know what the protocol alone costs at 600 nodes, apart from the machine under it.

`crates/sim` is a second driver of the same `Node`. Times below are from a 32-core Xeon virtual machine that
was busy with other work (load average over 100), so they are upper bounds.

## Choices

**An event heap of our own, not turmoil or madsim.** Both simulate async code, and the core has none. We did
not try them. A world is two heaps and a seeded generator.

**The network is TCP as a process sees it, not datagrams that vanish at random.** Random loss is easier to
write, but no real driver ever shows it, and it hides the case that matters: a partition says *nothing*.
Packets wait, then arrive late, or are lost when the connection times out. A killed process resets its
connections at once; a machine without power does not.

**The disk keeps the contract in `disk.rs` and no more.** A kill and a power cut differ: after a kill,
unsynced writes are still in the page cache, and the next process reads them. Writing that down showed that
the real driver must sync every file when it starts, or it would vouch for bytes that a power cut can still
take. Files are shared runs of bytes, so saving 600 disks for a later rewind copies no data.

**Bodies are replayed, not run on threads.** A body that lacks an object returns, and is played again from
its start when the object comes. That also checks that a resumed body finds its reads unchanged.
Each node has [a limited number of threads](running-bodies.md#waiting-for-a-thread) to play them on.

**One checker, shared with `harbor bench`.** It needs every write to follow a read, which rules out blind
writes and deletions. A general checker for those is a search that can take exponential time. Instead some
objects have a *shadow*: a second object whose value, often absent, is a function of the first one's. Writers
set or delete it blindly, with or without declaring it, and anyone who reads both compares them on the spot.
That costs twenty lines, and checks one thing more: that a run that is later *abandoned* saw a consistent
state too. Snapshots and confirmed reads (`WATCH`) enter the history as readers of their own.

**Four severities, because one cannot check everything.**

| Severity | Share | Faults | What it adds |
|---|---|---|---|
| Calm | 10% | nodes join, leave, step down | nobody is refused or left in doubt |
| Minority | 40% | any, while a majority stays up, whole and connected; some for good | the same, for every node never struck |
| Rough | 46% | any, whole-cluster power cuts too, with at most a minority of disks lost or not yet whole | everything comes back |
| Beyond | 4% | more than a minority wiped | no wrong answer; then a forced start must work |

**Few kinds of fault in each run, and ambushes.** Each seed enables a random subset of 22 kinds: with all
at once, nodes would be down too often for a broken link to matter. Two strikes in five are followed by one
that waits until some process enters a view or takes a rare path for the first time, and often hits that very
process. We did not measure either against its alternative.

**One thread for each world.** A parallel simulation, with sites in step at their 2 ms distance, would
shorten a full-size run, but a campaign gains nothing from it: seeds are parallel already.

## What it costs

| Run | Processor time | Memory |
|---|---|---|
| One random seed, mean of 10,000 (410 transactions, 4 views, 6.6 simulated seconds) | 98 ms | small |
| `shift-change.toml`: 600 nodes, 5 million objects loaded and counted, 3 s at 150,000 a second | 107 s | 9.7 GB |

We had hoped for tens of milliseconds a seed. The profile is flat: no function has over a tenth, and the
largest is the walk behind "at most one writable version at every step". Most of the full-size run's memory
is its 600 disks, of 11 MB each. They grow to 28 MB in a longer run, which then takes 22 GB.

## Can the checks fail?

`tests/planted.rs` switches on each bug of `planted.rs` and runs the ordinary seeds until one fails in the way that the bug should.
Two hunts for [replaced processes](generations.md#how-we-know) use skewed seeds.

All were caught the first time that we tried, by these seeds. A seed names a run only together with a commit, and one early catch says little of the rate:

| Planted bug | Seed | What was seen |
|---|---|---|
| Acknowledge at k + f - 1 | 5 | a stale read |
| Skip the seal | 63 | a lost write |
| Skip a sync | 21 | the cluster did not come back from a power cut |
| Trust a restarted node | 439 | the cluster got stuck after a rewind |
| Accept a fenced record | 82 | a lost write |
| Accept a revoked record | 61 | a value that no transaction committed |
| Acknowledge before durable | 0 | a stale read |
| Run again without settling | 0 | a value that no transaction committed |
| Write despite copies | 101 | a stale read |

Two more put back the faults behind [large values](large-values.md#the-simulator).
A later one let a heralded turn fall with no word to other hubs. Ordinary seeds caught it only 3 times in 18,000, so `tests/cancelled_handoffs.rs` hunted it in storms.
[That mechanism is gone](leaps.md). The same storms now hunt a hub that drops a turn and spares those that it handed off to.

### A bug that was caught by luck
The hunt for a skipped seal came to take six minutes. We guessed that new kinds of fault had diluted the runs, or that another check now fired first.
Both were wrong: no check fired, and 07b6fc3 was no better. The runs seldom made the situation. Without the seal, recovery hears only the new role holders,
so a write is lost only if all of them are behind the acknowledged epochs, and every other member's report is late.

The fault `Fade` makes it. A home is cut off from its standby and its likely successors, goes on committing, and loses power; meanwhile the other members'
data to the standby stalls. It is worst where one hub serves several members, so half of the runs with 5 to 8 nodes add it to their kinds.

| Ordinary runs, with the seal skipped | Seeds | A lost write or a stale read | Any failure |
|---|---|---|---|
| At 07b6fc3 | 3,000 | 0 | 0 |
| Before `Fade` | 4,999 | 2 | 2 |
| The cut and the power cut alone | 1,000 | 1 | 1 |
| With the stall, and the likeliest successors behind | 800 | 2 | 3 |
| Only at a home that serves, with a wave of traffic, and more often on 5 to 8 nodes | 999 | 13 | 30 |

### What the hunts cost
Processor seconds until the first catch, one run each, on a 32-core Xeon loaded by other work. Any change to the draws deals these again.

| Planted bug | Before `Fade` | With it |
|---|---|---|
| Skip the seal | over 300 | 3 |
| Trust a restarted node | 69 | 12 |
| Accept a fenced record | 64 | 6 |
| Overfill an epoch | 62 | 49 |
| Scan without an epoch | 30 | 1 |
| Hear a replaced process | 9 | 47 |
| Answer a `WATCH` too early | 4 | 47 |
| Each of the other thirteen | 16 at most | 10 at most |

We aimed only at the first row; the other changes are probably luck. All twenty take 220 processor seconds, and `tests/random.rs` takes 807.
Overfilling an epoch is the rarest that we counted, 1 seed in 544. Giving each member fewer objects to cache made that 2 in about 300, too few to tell, so we left it.

## Bugs found

Seeds name a run only together with a commit, so each is retold as a story, in `tests/found_at_random.rs` or
beside the part's own.

| # | How it showed | Cause | Fix |
|---|---|---|---|
| 1 | A node asked to be polled at once, for ever (3 of 1,500 seeds) | After its clock jumped back, a link's next turn lay in the future, but its wake-up did not | See 5 |
| 2 | **Two clusters.** Grow from 1 to 3, rewind the first node's disk: it cold-starts alone and serves old data (1 of 3,000; then every time on real processes) | A rewound minority can be the *whole* of an older membership, and its log says so | A cold start also waits for every node in the config file that the log has never heard of |
| 3 | Shrink, stop the removed nodes, lose power 16 ms later: the rest wait for the removed for ever (2 of 3,000) | The view went live before the new majority had on disk that the old voters were gone | It goes live only then |
| 4 | `TRYAGAIN` on a node that reached a majority, under a partial partition (1 of 6,000) | Not traced. It went away when role holders began to probe their links, which a story had just shown to be needed | |
| 5 | `UNKNOWN` after the faults had stopped | A hub's clock had jumped back 0.9 s, and every timer stood still for that long | A node's time never goes back |
| 6 | `UNKNOWN` with no fault at all, while a node joined or left (3 of 18,000, once values could be large) | A change of membership writes the whole state again, which outlasted `give_up_after` | A member stays patient while its hub says that recovery is at work and it hears a leader. Our first fix counted only disk work, and missed the copying of tables (1 of 30,000) |
| 7 | Stuck for good: shrink to one node, which crashes between the cut and the change of voters (2 of 50,000) | A removed node became leader. It would not unseat itself, and its only heir had no seat | A removed leader first seats the members, and leaves the unseating to its heir |
| 8 | No leader for over 8 s under a one-way partition, so `UNKNOWN` on the majority's side (1 of 50,000) | Candidates that could speak but not hear kept putting off everybody else's campaign | Others may put a campaign off only so far. The story elects in 2.3 to 4.6 s, at 15 to 120 nodes |
| 9 | A restarted node was still not whole after two minutes (1 of 30,000) | It audited its 770 small segments at a pace meant for a dozen large ones | The more is left, the faster the audit goes |
| 10 | **A lost write.** One founder grows, and is rewound to when the others were still joining: it cold-starts alone (5 of 403,200 seeds; one lost a write, the rest stuck) | Bug 2's fix waited for configured nodes that the log did not know. This log knew them, but only as joiners | A cold start waits for those too |
| 11 | A transaction took 9 retries (1 of 201,600) | The pin token was taken one retry too late for the bound | It is taken one sooner |
| 12 | `TRYAGAIN` on the majority's side, after a run of views that never opened (seeds 3038557, 4070853, 4107815, 4122853, 5146685 and 6053622, at d4bd3de) | A member gave up after so long without a *commit*, but the promise is about being *cut off*. Bug 6's fix covered one long recovery, and not many short ones | Its patience starts afresh whenever its hub welcomes it to a view while it hears a leader |
| 13 | `UNKNOWN` on the leader itself (4064372) | Its hub's links were slow, and never silent. It fenced the member again and again | [A slow holder is replaced](slow-nodes.md) |
| 14 | A time limit that the body had not earned (4005510, 4153428, 4197979, 5145055, 6161270) | Its clock began at the input that let it run, but the body began only at the node's next poll. All five bodies were within 2% of the limit | It is charged from the first patrol that finds it running |
| 15 | A transaction still open after five minutes (7051286) | The rival `backoff` may sleep for 2,048 attempts' time, which between distant sites is six minutes | A minute at most |
| 16 | `UNKNOWN` on the majority's side (8008192) | A hub's links were too slow for a turn of 2 ms, and not slow enough to cost it its role. It attached and fenced the member in turn | A member [tells its hub](slow-nodes.md#what-our-first-version-hid) that the link is slow |
| 17 | **A forced start left out the only disk with data** (10333250) | The forcing node waited for the log of a node that had just died, and asked nobody meanwhile. By then its wait for the others had run out, so it started alone and empty. The disk was refused as foreign, and not overwritten | That wait begins only once no log is awaited |
| 18 | `TRYAGAIN` on an untouched node, after eleven rounds of restarts had left 16 seats of 29 (21068112, at 3f15c15) | Three split votes in a row. Everybody who heard a candidate put off their own campaign until the *same* moment, which undid their ranks | They keep their distance. With only that fix the seed passes, and the worst of 40 staged split votes takes 0.7 s, not 3.7 |

We checked bugs 12 and 14 by putting only those two fixes on d4bd3de: their eleven seeds then pass, and 4064372 still fails.

And one limit, which we did not lift: a node that reaches a majority, but for longer than `give_up_after`
not the leader or its hub, is cut off like any other. Only links between role holders [take detours](detours.md). At first the random
runs excused both sides of a long partial partition. Then they excused a node that had lacked its hub or the leader for 4 s in all, and
for the rest of the run. Both were wider than the promise, as the audit pointed out. Now it must lack them for 7 s on end, and
the excuse ends 2 s after it has them back. The seconds short of 8 are the promise's "about": a node that waits tests the cluster once a second.

## Campaigns

Each ran on the code of its hour, with the fixes before it. One saw a wrong answer, which was bug 10. Bug 2 could have given one.

| Seeds | Transactions | Failures |
|---|---|---|
| 10,000..60,000 | 20.5 million | 3: bugs 7 and 8 |
| 60,000..90,000 | 12.4 million | 1: bug 6 again |
| 90,000..120,000 | 12.4 million | 3: bug 9, and two of the harness's own |
| 108,000 more, in three runs | | None |
| 3,000,000..3,201,600 | 82 million | 3: bugs 10 and 11, and bug 12 |
| 4,000,000..4,201,600 | about as many | 11: bug 10 four times, and bugs 12 to 14 |
| 5,000,000..5,201,600, after the fixes | about as many | 2: bugs 12 and 14 |
| 6,008,400..6,201,600, at d408485 | | 2: bugs 12 and 14 |
| 7,000,000..7,100,000, with those fixed and the narrower excuse | 41 million | 1: bug 15 |
| 116,000 from 8,000,000 | 48 million | 1: bug 16 |
| 40,000 from 9,000,000 | 16 million | None |
| 72,000 from 10,000,000, at 9b12878 | 29 million | 2: bug 17, and one of the harness's |
| 20,000,000..20,216,000, at 18837b7, with detours | | 2: that one of the harness's again |
| The same, and 198,000 from 21,000,000, with the harness mended and the narrowest excuse | | 1: bug 18. Two more batches of 9,000 were stopped unfinished |

To repeat one: `harbor sim --seeds 10000..60000`. It lists the rare paths that were reached.

**A batch that seemed to hang** did not. Seed 6007686, at d4bd3de, draws 600 nodes, the *naive* scheduler, and 1,600 discovering bodies on
285 objects. They commit about ten a second, after hundreds of retries each, as that rival may. It passes, in 220 simulated seconds and 330 of a processor.
Seed 8057840 also draws 600 nodes and that scheduler; we stopped it after half an hour, and its batch of 500 is not counted above.
Nor did the two batches from 21,144,000 and 21,189,000 hang. We ran them again at 3f15c15, and all 18,000 seeds pass. One is slow: 21152850 puts 1,200 discovering
bodies on six hot objects and 600 nodes. They drain steadily, at ten a second, which takes 116 simulated seconds and 335 real ones. No other seed took 30 s.

**The harness overstepped** in seeds 10018755, 20157709 and 20177055. It counted a newcomer against its budget only once it had seen the new view live, so
it left one more than a minority down or not whole, and Harbor waited, as promised. A newcomer now counts as soon as it is dealt into a view. A second reader
agreed, and found that the same 4,000 seeds draw 23,475 faults, against 23,545 before.

The one before the last was at ea3071f, with hails, soundings, the hubs' window and tellers: seeds 31,000,000 to 31,192,000. All 192,000 pass. At c4f2955, so do 10,000 more from 40,000,000.

**The last campaign,** at c7d9c8b: 163,800 ordinary seeds from 40,000,000 pass. One more batch of 4,200, from 40,155,400, met our time limit and has no verdict.
Skewed seeds at that commit did not all pass: see bugs 21 and 22 below.

**After the redesign,** with the stricter judge, Redis sessions, twins, snapshots and procedures:

| Code | Seeds | Failures |
|---|---|---|
| c7fe3fb | About 100,000 from 41,000,000; three batches had not ended when we read the logs | 7. One was Harbor's: under long partitions, 41025158 refused a transaction with no excuse. It passes at 229c045, we think through bf16d3c's renewal of the lease |
| 229c045 | 100,000 from 43,000,000, and 5,000 each with `--long-partitions` and `--stand-ins`: 116 million transactions | **None** |

The other six were the harness's, and a second reader checked their repair. A client's doubling timeout overflowed (two). A twin that froze with a full disk heard of its failed write after the repair, and rightly stopped (one).
And the search for an order of the Redis history ran out of states (three); it now may take 2^24, and finds one in each.
The slowest seeds still draw 600 nodes and a rival scheduler. 43180369 took over six minutes and passed. 41054562, with `naive`, had no verdict after twenty.

## Long partial partitions
An ordinary run seldom has two cuts at once that outlast a node's patience. `harbor sim --long-partitions` draws little else: 5 to 60 nodes, a majority that always stays, and
cuts of 4 to 16 s, five in eight of them partial. CI runs 400 such seeds. An earlier skew of this kind had failed 5 seeds in 11,000, and was not kept.

| Code | Seeds | Failed |
|---|---|---|
| d367c10, with the skew (e394a98) and paced removals | 0..12,000 | 11. Bug 19: 2495, 2991, 4536, 6988, 9114. The harness: 1713, 2192, 2775, 9285, 9594, 10231 |
| With bug 19 fixed | the same | 6. Bug 20: 2438. The harness: 383, 2775, 3983, 9285, 11577 |
| With bug 20 fixed, and the harness half mended | 0..24,000 | 4, all the harness's: 14422, 17158, 17545, 20729 |
| With the harness mended | the same | None |
| c4f2955 | 100,000..124,000 | None |
| With the shorter wait for absentees | 200,000..220,000 | None |

None gave a wrong answer. Each was a `TRYAGAIN` or `UNKNOWN` that the harness did not excuse, and there were three causes.

**Bug 19: a node that was cut off while commits were paused gave up early,** in three seeds that we traced 6.2 to 6.9 s after its cut. A dead link between *other* nodes had stopped all commits, and it counted from there. We had
let that stand, because a node cannot tell such a pause from being cut off together with its hub. It can, well enough. While nothing commits it now probes its hub four times a second, and
the leader's heartbeats say whether a majority still answers them. It counts from when it last heard both ([one lease](link-health.md#one-lease) has since replaced that).

| Count from | A node that is cut off later refuses | One that is cut off with its hub or the leader refuses |
|---|---|---|
| The last commit, as before | Too soon | On time |
| The last heartbeat | On time, unless it lost only its hub | Late by as long as the old leader lingers, 0.8 to 4 s |
| **The last word from both hub and majority, in the first 4 s of a pause** | On time | On time. To be given up for dead links voids the word of a hub that is still heard |

Only the first and the last were built. The price is that the oldest transaction of such a node may wait 11.5 s.

**Bug 20: a leader that kept the cluster down.** Seven nodes of 18 had lost their disks, and the leader could not reach three others. The seven kept it in office, but cannot vouch for a recovery,
which so waited for the three until the cut healed. Ten nodes were whole and reached each other. Now the root tells the leader when it has waited 0.8 s for absentees, and a leader that missed anybody gave way,
at most once in 16 s, until bug 21. It does not simply deal another view, since each would renew every member's patience, and a cluster that really lacks those nodes would never refuse. Our first story for this passed without the fix.
The second showed a pause of 6 s, since we then waited 2 s, and the absentees had the old leader for their hub.

**The harness miscounted.** It began a node's time cut off afresh whenever nobody led, so a node that had heard no leader for 8 s was blamed for refusing, as it must. Our first mend covered just that, and four seeds
in 24,000 showed two more ways: the hub or leader was behind a *one-way* cut, or the node had both for under 20 ms. Now a spell lasts until the node has had both for a quarter of a second. It still takes
7 s to earn an excuse, and partial partitions must account for half of them, so that a slow election excuses nobody. On the unfixed code the new check still fails all five seeds of bug 19.

At c7d9c8b, 4 of 20,000 fresh skewed seeds from 40,168,000 failed, and we met a fifth while tracing them. They were bugs 21 and 22. Each has stories in `tests/partial_partitions.rs` that fail on that code.

### Bug 21: leaders that kept giving way
In seed 40173250 all seven nodes refused, although a majority could have served. Under three overlapping cuts the leader kept a bare majority, of which one was not whole. It gave way, as bug 20 had taught it.
Its heir could have dealt a working view. But it inherited the complaint about absentees, missed one other node, and so gave way too, within 80 ms. This went round three times.

The fault was that a leader *guessed*, twice: that it was to blame, and who would do better. Now it measures. While a recovery waits for absentees, the leader takes a
[sounding](partial-partitions.md) in which they are called too, and each reply says whether its sender is whole. If another node reaches more whole members, the lead goes to the best such node. Otherwise it
stays, and deals again if a role holder has dead links. One handover is enough: the leader reaches a majority, so if some majority is whole and connected, it reaches one of those. That argument
holds under 64 nodes, where all are called. Above that it is a sample, and we have no such proof.

| Option | 21 nodes, of which one can open a view; each of nine in turn | If none can |
|---|---|---|
| Give way to the next in line, at most once in 16 s (bug 20's fix) | All refuse in seven of the nine | 5 handovers in 20 s |
| The same, but sound and deal again first | Not run. It mended 40173250 and broke 40173832, where the extra view put off the leader who could help | |
| Stay, if the leader can open a view itself | Not built. It would save an election, and repeat the ledger's rule for a quorum in `views` | |
| **Hand over to the best placed, by name** | One handover. Nobody refuses, and the longest wait is 2.3 to 3.5 s | No handover |

The story of bug 20 now pauses for 3.8 s, not 6.2. A plain death takes no sounding, as before: `role-fails.toml` at 100 simulated nodes gives the same report, figure for figure.

Our first version left waits of 7.6 s in that story. The view opened as soon as the heir led, with many still parted from their hubs, and the sounding that showed this was ignored. Now any sounding that
finds a member parted from its hub ends the view, unless the member is given up.

### Bug 22: three more ways to give up early
These nodes really were cut off, and refused 8 s after their oldest transaction began, but only 6.1 to 6.8 s after the cut.

| Seeds | Cause | Fix | The story refuses after, s |
|---|---|---|---|
| 40181229, 40185226 | *Any* view dealt around dead links voided the word of every node's old hub | The leader tells those whom it gives up, and only they do that | 4.9, now 7.5 |
| 40190809 | A word from the leader late in a pause took back the time that earlier ones had earned | Earned time stands | 6.0, now 7.8 |
| 40171080, which then still failed on another node; 50070898 | The node still heard a leader that had lost its majority, and lingered for a second or more | A leader that knows of dead links lingers 0.8 s, whatever its backoff. A node waits 7.75 s from the last word, not 7.5 | 6.9 from the leader's end, now 7.1 |

Our wrong guess on the last was to wait the full 8 s. Every seed passed, but a node that was cut off together with its hub and the leader then refused after 8.3 s. We had missed that because the story
had picked the leader for its plain member.

| Code | Skewed seeds | Failed | Ordinary seeds, all passed |
|---|---|---|---|
| The first version, waiting the full 8 s | 40,168,000..40,192,000, and 84,000 from 50,000,000 | 50062700, 50070898 | 20,000 from 51,000,000 |
| The last | 40,168,000..40,182,000, and 14,000 from 50,100,000 | None. Run singly, the seeds named above pass too, but for 50062700 | 14,000 from 51,100,000 |

### Seed 50062700 was the harness's
At 1.14 s the leader went deaf, and at 2.37 s a partial partition parted a node from the one that was elected next. That node refused at 9.16 s: 6.8 s after its own cut, but 8.02 s after it last could reach a
leader with a majority, which is what promise 4 counts from. The harness began a spell only once some partial partition existed, anywhere.

Our first mend counted spells at all times. It was too lax: with no leader, the excuse for a cut of 11 s outlived it by 11 s, not 2, and the election at a cluster's founding counted towards a later cut.
Now a spell may begin before the first cut only if it is unbroken until then, and it ends with the last cut, as before. We planted faults, and let all three checks judge the same runs. The table counts the seeds that each fails.

| Planted | Seeds: skewed from 60,000,000, ordinary from 61,000,000 | Old check | First mend | **Now** |
|---|---|---|---|---|
| Nodes give up 1 s early | 1,500 skewed | 23 | 10 | 21 |
| 2 s early; 4 s early | the same | 77; 124 | 77; 124 | 77; 124 |
| Elections begin 3 s late; 6 s late | the same | 1; 22 | 1; 20 | 1; 22 |
| Bug 19: no time is earned in a pause | 6,000 skewed, and 40185226, 40190809 | 3 | 3 | 3 |
| No handover for absentees | 40173250, 40173832 | 2 | 2 | 2 |
| Nodes give up 4 s early | 1,000 ordinary | 15 | 15 | 15 |

The old check and the new differ in two seeds. In each a one-way cut came 0.2 s before the first partial one, and the node refused 7.01 s after it, just past the 7 s that the check has always asked for.
With nothing planted, 50062700, those 6,000 skewed seeds and those 1,000 ordinary ones pass.

### What later campaigns found
They ran on the code as it changed, and three more skewed seeds failed. In each a node really was cut off, and refused 8 s after its last sign of a working cluster. Only one of them showed how to do better.

| Seed | What happened | Whose fault | Change |
|---|---|---|---|
| 67000247 | The node was back in touch for 1.1 s, during a recovery, and was cut off again. It refused 0.4 s later | The system's, though the promise allowed it | A node that was lost and hears both again counts afresh |
| 64022000 | Its cut was mended for 0.35 s, while its hub's links were slowed. No answer on the data lane came in that time | The harness's, which ended every spell with the last cut | A gap too short for an answer ends no spell |
| 40173832, once other changes had shuffled it | Its hub lost power, and 1.9 s later a cut parted it from the new leader | The harness's, which took a dead hub for one within reach | A hub that is down is lacked |

Our first try at the first row restarted the count on one word from each. A story failed at once: a node's last word can be from the hub that it has just lost. So both must be heard twice.

Each change to the harness went to another reader, and twice that reader found it too lax: it could excuse a node that had committed in the meantime. A commit now ends a spell.
A third time it excused a cut from a hub that was already dead, and so a failover that never came. That is mended too, with that reader's own line. With nodes planted to give up 2 and 4 s early, the old check and the new
fail the same number of 1,500 seeds, 77 and 124; at 1 s early the new one fails 21 for 23, as above. The same reader found that counting afresh let a flapping link keep a node waiting for ever on a stuck cluster. It now happens once.

| Code | Ordinary seeds | Skewed | With 4 slices | Failed |
|---|--:|--:|--:|---|
| 813efad | 32,000 | 42,000 | 6,000 | None; 40173832 when run singly, later |
| 50d1c95 | 24,000 | 24,000 | 4,000 | 64022000 |
| 6e3b3c2 | 24,000 | 16,000 | 4,000 | 67000247 |
| 3042726 | 6,000 | 6,000 | | None |
| **fa75a9a, the last** | 24,000 | 24,000 | | None. Those three pass too, and the seeds of bugs 21 and 22 |

So about one skewed seed in 40,000 has found a new edge of this check, and we expect that more remain.

### Still open
- **A leader that knows of no dead link may still linger** for up to 4 s, after many view changes. Those who hear it count from when it lost its majority, and the harness from its end. They cannot wait longer without
  making a true minority refuse late. No seed has shown this yet.
- **A plain member that cannot reach its hub stays cut off,** unless a sounding is taken for some other reason. A view that is dealt for a death may give it such a hub. We did not let the member ask for a
  sounding: one bad link would then pause everybody, could move most roles, and while it lasted would stop the replacing of slow holders.

## A bug that it missed

A reader of the code found a transaction that could be applied twice, which over 100,000 seeds had not. A body
overruns its turn, strays, and commits on kept objects while the revocation is still on its way. That takes a
body that reads before it finds what to write, and ends within one link's delay of its deadline; we drew
neither. Both are drawn now, but 2,000 such seeds on the unfixed code still did not find it, since the objects
must be kept in just the right modes too. Its story in `tests/turns.rs` is what guards it. Random runs test
what their author thought of drawing, and do not replace reading.

## Our wrong guesses

- Of the 78 failures in the first 1,500 seeds, about 70 were the harness's. Traffic began before the load had
  ended, and nodes were told to step down and then never stopped.
- We took "a minority before and after" for the budget of a growing cluster. Newcomers may join in several
  steps, and a minority of the final membership can be half of one on the way. A newcomer that is not yet
  whole counts as a lost disk, too: nobody can tell the two apart.
- A fixed deadline for settling called slow runs stuck: one hot object at 225 ms a round trip is slow, and
  right. Now a run is stuck only if its open transactions get no fewer.
- Our first thought on bug 6 was to give those runs more patience, since their limits were tiny. But three
  real nodes with a few gigabytes would have met the same. The system changed, and the test did not.

## What it does not model

Processor time and bandwidth: a node is never busy, so overload, pacing and the cost of a visit show only on
real processes. The real driver, the library and the Redis protocol are not under it. Clocks jump but do not
drift. A disk never returns a wrong answer with a right checksum.
