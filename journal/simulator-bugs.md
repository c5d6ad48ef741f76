# What the simulator found

**Decision.** After each batch of changes we run a campaign of fresh seeds in [the simulator](simulator.md), and trace every failure. A seed names a run only together with a commit, so each bug is retold as a story, in `tests/found_at_random.rs` or beside the part's own.

**Outcome.** The campaigns below found 22 bugs. One lost a write (10), and one served old data (2). Most of the rest were refusals or stalls that the promises forbid.
The rules for giving up that bugs 6, 12, 19 and 22 added have since become [one lease](link-health.md#one-lease).

## The bugs
| # | How it showed | Cause | Fix |
|---|---|---|---|
| 1 | A node asked to be polled at once, for ever (3 of 1,500 seeds) | After its clock jumped back, a link's next turn lay in the future, but its wake-up did not | See 5 |
| 2 | **Two clusters.** Grow from 1 to 3, rewind the first node's disk: it cold-starts alone and serves old data (1 of 3,000; then every time on real processes) | A rewound minority can be the *whole* of an older membership, and its log says so | A cold start also waits for every node in the config file that the log has never heard of |
| 3 | Shrink, stop the removed nodes, lose power 16 ms later: the rest wait for the removed for ever (2 of 3,000) | The view went live before the new majority had on disk that the old voters were gone | It goes live only then |
| 4 | `TRYAGAIN` on a node that reached a majority, under a partial partition (1 of 6,000) | Not traced. It went away when role holders began to probe their links, which a story had just shown to be needed | |
| 5 | `UNKNOWN` after the faults had stopped | A hub's clock had jumped back 0.9 s, and every timer stood still for that long | A node's time never goes back |
| 6 | `UNKNOWN` with no fault at all, while a node joined or left (3 of 18,000, once values could be large) | A change of membership writes the whole state again, which outlasted `give_up_after` | A member waits on while its hub says that recovery is at work and it hears a leader. Our first fix counted only disk work, and missed the copying of tables (1 of 30,000) |
| 7 | Stuck for good: shrink to one node, which crashes between the recovery point and the change of voters (2 of 50,000) | A removed node became leader. It would not take away its own vote, and its only successor had none | A removed leader first admits the members as voters, and leaves its own removal to its successor |
| 8 | No leader for over 8 s under a one-way partition, so `UNKNOWN` on the majority's side (1 of 50,000) | Candidates that could speak but not hear kept putting off everybody else's campaign | Others may put a campaign off only so far. The story elects in 2.3 to 4.6 s, at 15 to 120 nodes |
| 9 | A restarted node had still not caught up after two minutes (1 of 30,000) | It checked its 770 small segments at a pace meant for a dozen large ones | The more is left, the faster the check goes |
| 10 | **A lost write.** One founder grows, and is rewound to when the others were still joining: it cold-starts alone (5 of 403,200 seeds; one lost a write, the rest stuck) | Bug 2's fix waited for configured nodes that the log did not know. This log knew them, but only as joiners | A cold start waits for those too |
| 11 | A transaction took 9 retries (1 of 201,600) | The priority token was taken one retry too late for the bound | It is taken one sooner |
| 12 | `TRYAGAIN` on the majority's side, after a run of views that never opened (seeds 3038557, 4070853, 4107815, 4122853, 5146685 and 6053622, at d4bd3de) | A member gave up after so long without a *commit*, but the promise is about being *cut off*. Bug 6's fix covered one long recovery, and not many short ones | Its lease starts afresh whenever its hub welcomes it to a view while it hears a leader |
| 13 | `UNKNOWN` on the leader itself (4064372) | Its hub's links were slow, and never silent. It fenced the member again and again | [A slow holder is replaced](slow-nodes.md) |
| 14 | A time limit that the body had not earned (4005510, 4153428, 4197979, 5145055, 6161270) | Its clock began at the input that let it run, but the body began only at the node's next poll. All five bodies were within 2% of the limit | It is charged from the first patrol that finds it running |
| 15 | A transaction still open after five minutes (7051286) | The rival `backoff` may sleep for 2,048 attempts' time, which between distant sites is six minutes | A minute at most |
| 16 | `UNKNOWN` on the majority's side (8008192) | A hub's links were too slow for a turn of 2 ms, and not slow enough to cost it its role. It attached and fenced the member in turn | A member [tells its hub](slow-nodes.md#what-our-first-version-hid) that the link is slow |
| 17 | **A forced start left out the only disk with data** (10333250) | The forcing node waited for the log of a node that had just died, and asked nobody meanwhile. By then its wait for the others had run out, so it started alone and empty. The disk was refused as foreign, and not overwritten | That wait begins only once no log is awaited |
| 18 | `TRYAGAIN` on an untouched node, after eleven waves of restarts had left 16 voters of 29 (21068112, at 3f15c15) | Three split votes in a row. Everybody who heard a candidate put off their own campaign until the *same* moment, which undid their ranks | They keep their distance. With only that fix the seed passes, and the worst of 40 staged split votes takes 0.7 s, not 3.7 |

We checked bugs 12 and 14 by putting only those two fixes on d4bd3de: their eleven seeds then pass, and 4064372 still fails.

## Campaigns
Each ran on the code of its hour, with the fixes before it. To repeat one: `harbor sim --seeds 10000..60000`. It lists the rare paths that were reached. The *harness* is the simulator's own code: its faults, its clients and its judge.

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
| 20,000,000..20,216,000, at 18837b7, with reroutes | | 2: that one of the harness's again |
| The same, and 198,000 from 21,000,000, with the harness mended and the narrowest excuse | | 1: bug 18. Two more batches of 9,000 were stopped unfinished |
| 31,000,000..31,192,000, at ea3071f | | None of 192,000 |
| 10,000 from 40,000,000, at c4f2955 | | None |
| 163,800 from 40,000,000, at c7d9c8b | | None. One more batch of 4,200, from 40,155,400, met our time limit and has no verdict |
| About 100,000 from 41,000,000, at c7fe3fb, with a stricter judge, Redis sessions, snapshots and procedures. Three batches had not ended when we read the logs | | 7: six of the harness's, and 41025158, which under long partitions refused with no excuse. It passes at 229c045, we think through bf16d3c's renewal of the lease |
| 100,000 from 43,000,000, and 5,000 each with `--long-partitions` and `--stand-ins`, at 229c045 | 116 million | **None** |

Some seeds seemed to hang. All draw 600 nodes.

| Seed | What it draws | Verdict |
|---|---|---|
| 6007686, at d4bd3de | The rival scheduler `naive`, and 1,600 discovering bodies on 285 objects. They commit about ten a second, after hundreds of retries each, as that rival may | Passes, in 220 simulated seconds and 330 of a processor |
| 8057840; 41054562 | `naive` | **No verdict** after half an hour; after twenty minutes. The first one's batch of 500 is not counted above |
| 21152850 | 1,200 discovering bodies on six hot objects. They drain steadily, at ten a second | Passes, in 116 simulated seconds and 335 real ones. We ran the two unfinished batches, from 21,144,000 and 21,189,000, again at 3f15c15. All 18,000 seeds pass, and no other took 30 s |
| 43180369 | A rival scheduler | Passes, in over six minutes |

## Under long partial partitions
These are [skewed seeds](simulator.md#long-partial-partitions). No failure was a wrong answer: each was a `TRYAGAIN` or `UNKNOWN` that the judge did not excuse. An earlier skew of this kind had failed 5 seeds in 11,000, and was not kept.

| Code | Seeds | Failed |
|---|---|---|
| d367c10, with the skew (e394a98) and paced removals | 0..12,000 | 11. Bug 19: 2495, 2991, 4536, 6988, 9114. The harness: 1713, 2192, 2775, 9285, 9594, 10231 |
| With bug 19 fixed | the same | 6. Bug 20: 2438. The harness: 383, 2775, 3983, 9285, 11577 |
| With bug 20 fixed, and the harness half mended | 0..24,000 | 4, all the harness's: 14422, 17158, 17545, 20729 |
| With the harness mended | the same | None |
| c4f2955 | 100,000..124,000 | None |
| With the shorter wait for absentees | 200,000..220,000 | None |
| c7d9c8b | 20,000 from 40,168,000 | 4, and we met a fifth while tracing them. Bugs 21 and 22 |
| Their first fix, waiting the full 8 s | 40,168,000..40,192,000, and 84,000 from 50,000,000 | 50062700, 50070898. 20,000 ordinary seeds from 51,000,000 pass |
| Their last fix | 40,168,000..40,182,000, and 14,000 from 50,100,000 | None. Run singly, the seeds named here pass too, but for 50062700. So do 14,000 ordinary ones from 51,100,000 |
| 813efad | 42,000; 32,000 ordinary; 6,000 with 4 slices | None; 40173832 when run singly, later |
| 50d1c95 | 24,000; 24,000 ordinary; 4,000 with slices | 64022000 |
| 6e3b3c2 | 16,000; 24,000 ordinary; 4,000 with slices | 67000247 |
| 3042726 | 6,000; 6,000 ordinary | None |
| fa75a9a | 24,000; 24,000 ordinary | None. Those three pass too, and the seeds of bugs 21 and 22 |

So about one skewed seed in 40,000 has found a new edge of this check, and we expect that more remain.

### Bug 19: giving up early during a pause
A node that was cut off while commits were paused gave up early: in three seeds that we traced, 6.2 to 6.9 s after its cut. A dead link between *other* nodes had stopped all commits, and it counted from there.
Our fix had it probe its hub four times a second while nothing commits, and count from when it last heard both that and a leader with a majority.

| Count from | A node that is cut off later refuses | One that is cut off with its hub or the leader refuses |
|---|---|---|
| The last commit, as before | Too soon | On time |
| The last heartbeat | On time, unless it lost only its hub | Late by as long as the old leader lingers, 0.8 to 4 s |
| **The last word from both hub and majority, in the first 4 s of a pause** | On time | On time. To be given up for dead links voids the word of a hub that is still heard |

Only the first and the last were built. The price is that the oldest transaction of such a node may wait 11.5 s.

### Bug 20: a leader that kept the cluster down
Seven nodes of 18 had lost their disks, and the leader could not reach three others. The seven kept it in office, but cannot vouch for a recovery, which so waited for the three until the cut healed. Ten nodes were sound and reached each other.

Now the root tells the leader when it has waited 0.8 s for absentees. Until bug 21, a leader that missed anybody then gave way, at most once in 16 s. Another view would not do: each renews every member's lease, so a cluster that really lacks those nodes would never refuse.
Our first story for this passed without the fix. The second showed a pause of 6 s, since we then waited 2 s, and the absentees had the old leader for their hub.

### Bug 21: leaders that kept giving way
In seed 40173250 all seven nodes refused, although a majority could have served. Under three overlapping cuts the leader kept a bare majority, of which one had not caught up. It gave way, as bug 20 had taught it.
Its successor could have made a working view. But it inherited the complaint about absentees, missed one other node, and so gave way too, within 80 ms. This went round three times.

The fault was that a leader *guessed*, twice: that it was to blame, and who would do better. Now it measures. While a recovery waits for absentees, the leader takes a
[probe](partial-partitions.md) in which they are called too, and each reply says whether its sender has caught up. If another node reaches more such members, the lead goes to the best such node. Otherwise it
stays, and assigns the roles again if a role holder has dead links. One handover is enough: the leader reaches a majority, so if some majority is caught up and connected, it reaches one of those. That argument
holds under 64 nodes, where all are called. Above that it is a sample, and we have no such proof.

| Option | 21 nodes, of which one can open a view; each of nine in turn | If none can |
|---|---|---|
| Give way to the next in line, at most once in 16 s (bug 20's fix) | All refuse in seven of the nine | 5 handovers in 20 s |
| The same, but probe and assign again first | Not run. It mended 40173250 and broke 40173832, where the extra view put off the leader who could help | |
| Stay, if the leader can open a view itself | Not built. It would save an election, and repeat the log's rule for a quorum in `views` | |
| **Hand over to the best placed, by name** | One handover. Nobody refuses, and the longest wait is 2.3 to 3.5 s | No handover |

The story of bug 20 now pauses for 3.8 s, not 6.2. A plain death takes no probe, as before: `role-fails.toml` at 100 simulated nodes gives the same report, figure for figure.

Our first version left waits of 7.6 s in that story. The view opened as soon as the successor led, with many still parted from their hubs, and the probe that showed this was ignored. Now any probe that
finds a member parted from its hub ends the view, unless the member is given up.

### Bug 22: three more ways to give up early
These nodes really were cut off, and refused 8 s after their oldest transaction began, but only 6.1 to 6.8 s after the cut.

| Seeds | Cause | Fix | The story refuses after, s |
|---|---|---|---|
| 40181229, 40185226 | *Any* view made around dead links voided the word of every node's old hub | The leader tells those whom it gives up, and only they do that | 4.9, now 7.5 |
| 40190809 | A word from the leader late in a pause took back the time that earlier ones had earned | Earned time stands | 6.0, now 7.8 |
| 40171080, which then still failed on another node; 50070898 | The node still heard a leader that had lost its majority, and lingered for a second or more | A leader that knows of dead links lingers 0.8 s, whatever its backoff. A node waits 7.75 s from the last word, not 7.5 | 6.9 from the leader's end, now 7.1 |

Our wrong guess on the last was to wait the full 8 s. Every seed passed, but a node that was cut off together with its hub and the leader then refused after 8.3 s. We had missed that because the story
had picked the leader for its plain member.

A later seed, 67000247, was back in touch for 1.1 s during a recovery, was cut off again, and refused 0.4 s later. The promise allowed that, but we had such a node count afresh once it heard both hub and leader.
One word from each was not enough, since a node's last word can be from the hub that it has just lost. And a second reader found that a flapping link could then keep a node waiting for ever, so it happened only once.

### Still open at the time
- **A leader that knows of no dead link may still linger** for up to 4 s, after many view changes. Those who hear it count from when it lost its majority, and the harness from its end. They cannot wait longer without
  making a true minority refuse late. No seed has shown this yet.
- **A plain member that cannot reach its hub stays cut off,** unless a probe is taken for some other reason. A view that is made for a death may give it such a hub. We did not let the member ask for a
  probe: one bad link would then pause everybody, could move most roles, and while it lasted would stop the replacing of slow holders.

## The judge's own mistakes
Each change went to a second reader. A *spell* is a time for which a node lacks its hub or the leader. It takes 7 s to earn an excuse, and partial partitions must account for half of them, so that a slow election excuses nobody.
The excuse ends 2 s after the spell. The second short of 8 is the promise's "about": a node that waits tests the cluster once a second.

| The harness | Seen in | Now |
|---|---|---|
| Excused both sides of a long partial partition. Then, any node that had lacked its hub or the leader for 4 s in all, for the rest of the run | [A reading](changed-tests.md) | 7 s on end |
| Counted a newcomer against its budget only once the new view was live. So it left one more than a minority down, and Harbor waited, as promised | 10018755, 20157709, 20177055 | A newcomer counts as soon as it is placed in a view. The same 4,000 seeds draw 23,475 faults, against 23,545 |
| Began a spell afresh whenever nobody led, and so blamed a node that had heard no leader for 8 s. Our first mend missed a *one-way* cut, and a node that had both for under 20 ms | Six seeds; then four in 24,000 | A spell lasts until the node has had both for a quarter of a second. On the unfixed code, all five seeds of bug 19 still fail |
| Began a spell only once some partial partition existed. The leader went deaf at 1.14 s, a cut came at 2.37 s, and the node refused at 9.16 s: 6.8 s after its cut, but 8.02 s after it last had a leader, which is what promise 4 counts from | 50062700 | A spell may begin before the first cut, if it is unbroken until then |
| In our first mend of that, counted spells at all times. The excuse for a cut of 11 s then outlived it by 11 s, not 2, and the founding election counted towards a later cut | The table below | As in the row above |
| Ended every spell with the last cut, though that was mended for only 0.35 s, while the hub's links were slowed | 64022000 | A gap too short for an answer ends no spell |
| Took a dead hub for one within reach. It had lost power 1.9 s before a cut parted the node from the new leader | 40173832, once other changes had shuffled it | A hub that is down is lacked |
| Could excuse a node that had committed in the meantime (twice); excused a cut from a hub that was already dead, and so a failover that never came | The second reader | A commit ends a spell; mended |
| Let a client's doubling timeout overflow | Two seeds at c7fe3fb | Mended |
| Blamed a frozen process with a full disk, which heard of its failed write after the repair, and rightly stopped | One | Mended |
| Ran out of states in its search for an order of the Redis history | Three | It may take 2^24, and finds one in each |

To see that the mend for 50062700 was as strict, we planted faults, and let all three checks judge the same runs. The table counts the seeds that each fails.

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
After the later mends, the counts for giving up 1, 2 and 4 s early were the same: 21 for 23, 77 and 124 of 1,500.

## The campaigns after waiting and collections
Of every eight batches of seeds, three were ordinary, two had `--waiting`, and one each `--collections`, `--long-partitions` or `--stand-ins`. Batches that were still running when a campaign ended have no verdict, and are not counted.
Of 48,250 seeds on 151f48b one failed, and of 29,800 on 53dc0c7 one. None had a wrong answer.

| Seed | What happened | The rule now |
|---|---|---|
| 113102168, from an earlier run | A recovery hung. Its fetch met rot, and was never repeated, since members' repeated reports were longer than a packet and kept the links busy | A busy link puts off a repeat for 32 timeouts at most. The first mend hung seed 260250854 |
| 320820203 | A recovery hung in the same way. A new home was copying a table from a node that restarted, and whose reports then kept that link busy | The same bound. The home then rebuilds from the log |
| 301140316 | A stall's backlog passed [the memory limit](large-values.md) as a new view began | A hub says that there is room only once the homes have been heard |

The two hangs have one cause: a report that is repeated counts as traffic that something awaited may be behind. With the usual window a report must be over 1 MiB for that. We bounded both waits, and left the cause.

## The last campaigns
Each of the seven kinds of random run had an equal share. Of 31,575 seeds at 3288264 one failed, of 26,625 at c8db172 seven, and of 10,625 at 0122f20 two. Of 50,000 at 0f64300 six failed, and of 50,000 at ad8e60c five; their verdicts have had no second reader. None had a wrong answer. Seed 920108 is from a run apart.

| Seed | What happened | Verdict |
|---|---|---|
| 22015816, `--stand-ins` | A leader that had just been cut off called a node sound, whose frozen twin had woken meanwhile | The judge's mistake: [changed](changed-tests.md) |
| 23010962, `--collections` | Nothing committed for 8 s under the rival `backoff`. A hot object had 13 turns a second, and all 106 in its line were of runs that had read an older value | The rivals [promise no progress](../docs/promises.md). The judge is unchanged, so this seed still fails |
| 920108, `--hung-disks` | The same, under `backoff` too: 72 runs were lost in 9 s | The same |
| 23011524, `--hung-disks` | A large epoch took 8 s to cross a tiny window | The judge's mistake: [bug 254](bugs/254-large-record-is-called-a-standstill.md) |
| 23013321 | A removed node that still ran kept a burst in its log | The judge's mistake: [changed](changed-tests.md) |
| 23024642, `--hung-disks` | The same, 4% over the budget. The node restarted at the end of a burst, its disk hung while it read its log, and it was removed before that ended. The members trimmed theirs | The judge's mistake. The seed passes with the same change |
| 23021058, `--stand-ins` | Nothing committed for 9.3 s. A rebuild had asked a dead member for a batch, and busy links put off the repeat. It then ended by itself, with nothing lost | Harbor's fault: [bug 256](bugs/256-rebuild-waits-for-a-dead-member.md), since fixed |
| 23015964, `--long-partitions` | A hub that was cut off woke a waiter, which found no place, and whose 8 s began again | Harbor's fault: [bug 255](bugs/255-woken-waiter-outlasts-the-lease.md) |
| 24005261 | A burst of 10 MB in 30 ms left every log 8% over the budget. The judge weighed them as the run settled, while each disk was syncing the record that trims its log. 2 ms later they were at 39% of the budget | The judge's mistake: `check_trimmed` does not wait for a trim that is on its way to the disk. With that wait the run passes. The judge is unchanged, so this seed still fails, as it does at 32882645 |
| 24008142, `--waiting` | An `add` paused commits for 35 s, and the check gave up after 27. A window of 6,413 bytes let a link between sites carry about 80 kB a second. Two new homes took 11 s to copy their tables, and logging all 4 MB again took 24 s. Without that check, the run passes to its end | The judge's mistake: [that pause is documented](../docs/runbook.md#adding-removing-and-replacing-nodes). It allows time for [one large record](bugs/254-large-record-is-called-a-standstill.md), but not for whole tables. The judge is unchanged, so this seed still fails |
| 23026518, `--waiting` | An `add` from 3 nodes to 4, through a window of 2,848 bytes. The copy of a table and the new log made steady progress. At 0122f20 the check gives up after 12 s, when the view is live but no client has its answer yet | It looks like the same mistake. We did not run it on past the check, and it still fails |
| 26010793, `--stand-ins` | No request was lost. The one open transaction had a body that works for twice the time limit of 4.98 s. Half way through it asked for a second object, and began again, since the first had changed. It got `TimeLimit` 0.34 s after the check gave up. With 5 s more for that check, the run passes to its end | The judge's mistake: the time limit is for each run, and the check counts the time in which a body works as a standstill. The judge is unchanged, so this seed still fails |
| 26026728, `--waiting` | The same, under `naive`, on a node with one thread. A body began again three times, each after 17 s of its 21, and two others waited for the thread. It got `TimeLimit` 4.2 s after the check gave up. With a longer wait, the run passes to its end | The same, and it still fails |
| 26002995, `--stand-ins` | A leader was frozen. Its stand-in led a cold start with both other nodes, which had restarted. The old process woke, got no answer to its heartbeats, and still listed as sound the two processes that it had known. It committed nothing, and stopped itself as replaced 0.77 s after it first woke. With that process excused from this claim, the run passes to its end | The judge's mistake, like 22015816. It holds a leader to what its followers are, but tells whom they follow by the node's id, and these followed the other twin. The judge has since [been changed](changed-tests.md#with-a-leaders-twin) |
| 26019984, `--hung-disks` | Nothing committed for 60 s, and the check gave up after 47. One page of a scan, of over 840 kB, was crossing the link between the two hubs at 18 kB a second, through a window of 2,163 bytes. Commits waited behind it. With a longer wait, the run passes to its end | The judge's mistake: it allows time for [a large record](bugs/254-large-record-is-called-a-standstill.md), but not for a page, which may hold 1 MiB whatever the window. A real node's window is 16 MiB. The judge is unchanged, so this seed still fails |
| 26024065, `--waiting` | All three nodes lost power, and one came back with an old disk. Through a window of 3,276 bytes the rebuild took over 300 s, and tables of megabytes were still being copied when the check gave up, after 534 s. The cluster settled after 994 s, and the run passes to its end | The judge's mistake, like 24008142: `settle` sees progress only in answers to clients, and not in a recovery. The judge is unchanged, so this seed still fails |
| 26046857, `--waiting` | Nothing committed for 12.2 s, and the check gave up after 11.3. In a run that adds and removes nodes, a new view had its tables, of 550 kB, after 1.1 s. Its first fragments then crossed the links to one hub at a steady 100 kB a second, through a window of 2,935 bytes. With a longer wait, the run passes to its end | The judge's mistake, like 24008142: it allows for 120 windows, and one link carried 367. The judge is unchanged, so this seed still fails |
| 27018662, `--stand-ins` | Nothing committed for 51 s under the rival `naive`, and the check gave up after 44. With 457 transactions open, over 120 runs were thrown away meanwhile, each of another transaction. With a longer wait, the run passes to its end | Like 23010962: the rivals promise no progress. It still fails, as it does at 0f64300c |
| 27019337 | A rebuild asked for a batch that had rotted, and its repeat was not yet due when the view ended, 0.6 s later. It held the log's start, while empty epochs for the rotted node's sake grew four logs to 5 MB. Those four nodes were then removed, and one was killed as it freed its segments. The one member left had been down during the burst. If the peaks of removed nodes that run count too, the run passes to its end | The judge's mistake: it excuses a dead node only for a burst that a present member has had. The empty epochs are a waste of Harbor's, but the nodes that ran gave the space back. It still fails, as it does at 0f64300c |
| 27019923, `--hung-disks` | A home's hung disk held the log's start for 2.3 s. Another member stored 6 MB meanwhile, and its own hung disk then kept it from trimming. The judge weighed it 10 ms after that disk came back. The record that trims was staged, and the hub told of its flush 88 ms later, which left 4 kB. With that wait the run passes to its end | The judge's mistake, like 24005261. It still fails, as it does at 0f64300c |
| 27043077, `--long-partitions` | Nothing committed for 8.08 s, and the check gave up after 8. Eleven cuts began in the first 4.6 s of that. The last parted two role holders of view 5. A probe showed it 0.4 s into that view, but the leader replaced the view only 2.5 s later, after their complaints. With a longer wait, the run passes to its end | Harbor's slowness, of a known kind: each partial partition [may pause commits for 3 s or more](partial-partitions.md), and the judge allows 8 s for all together. We did not trace why that probe did not end the view. It still fails, as it does at 0f64300c |
| 27045358, `--hung-disks` | Nothing committed for 21 s, and the check gave up after 18. Large transactions that shared an object took turns through a window of 2,356 bytes, at about 14 kB a second, and some had to run again. With a longer wait, the run passes to its end | The judge's mistake, like 26019984: it allows time for one large record, but not for the objects of several turns. It still fails. It passes at 0f64300c, but that is another run: the two part at 55 s, where a collection's parts get other ids |

## After the fixes since 370d2925
The seeds, written down before the run: 2,250 of each of the nine kinds, from 52,000,000 in steps of 10,000. The order is the default, `--long-partitions`, `--stand-ins`, `--waiting`, `--collections`, `--hung-disks`, `--arrivals`, `--guests` and `--resizing`.

At e23fd59a, 7 of those 20,250 failed. None had a loss or a wrong answer. 3,600 other seeds had passed at ff8da48f.

| Seeds | What happened | Verdict |
|---|---|---|
| 52001340, 52011531, 52031237 | A Redis script waited for its time for longer than a body's limit, of under a second | Harbor's fault: [bug 2050](bugs/2050-script-outwaits-a-short-time-limit.md) |
| 52040436, 52042107, 52081300 | The same error, under limits as short | Probably the same. We did not read their traces |
| 52051381 | Nothing committed for 23 s, while a home rebuilt through a tiny window | Not traced to its end: [bug 1218](bugs/1218-stalls-that-were-never-traced.md) |
