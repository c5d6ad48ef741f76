# The simulator

**Decision.** `crates/sim` is a second driver of the same `Node`, in a world of our own that one seed repeats exactly. It runs scripted stories, and random runs that draw a cluster, a workload and faults, and check every promise.
Planted bugs show that those checks can fail. [The bugs that it found](simulator-bugs.md), [its modelled machines](machines.md) and [its Redis clients](redis-simulation.md) have their own entries.

Times are from a 32-core Xeon virtual machine that was busy with other work (load average over 100), so they are upper bounds.

## The problem
Harbor's promises are about what happens in windows of a few hundred microseconds: a power
cut between two syncs, a rewound disk that meets a new view. Real processes hit such a window seldom, and
never twice. We needed runs that are cheap, that repeat exactly, and that check every promise; and we needed
to know what the protocol alone costs at 600 nodes, apart from the machine under it.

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
| Minority | 40% | any, while a majority stays up, caught up and connected; some for good | the same, for every node never struck |
| Rough | 46% | any, whole-cluster power cuts too, with at most a minority of disks lost or not yet caught up | everything comes back |
| Beyond | 4% | more than a minority wiped | no wrong answer; then [a salvage](salvage.md) must claim no more than it has |

**Few kinds of fault in each run, and ambushes.** Each seed enables a random subset of 22 kinds: with all
at once, nodes would be down too often for a broken link to matter. Two strikes in five are followed by one
that waits until some process enters a view or takes a rare path for the first time, and often hits that very
process. We did not measure either against its alternative.

**Health and space are checked too.** `--hung-disks` draws disks that hang, and logs that take long to load: up to three leases, in seeds 200 to 499 of each 500. Each check below is made in every run, and a planted bug takes the fix out.

| Check | Judged by | Catches |
|---|---|---|
| The majority commits | Some transaction ends in each lease, while a node that no fault has struck has one open, and [a thread to run it](bugs/176-stuck-thread-is-called-a-standstill.md). A record of many windows [gets the time to cross](bugs/254-large-record-is-called-a-standstill.md) | Bug 75 |
| A node says that it serves only with a majority | Who is awake, and which links are cut | Bug 74 |
| It does not count itself while its disk hangs | The disk's own queue | Bug 76 |
| The leader calls nobody sound who has not caught up | That node's process | Bug 5 |
| A node that calls itself caught up has lost nothing | What its last process held, in the same view | A disk that is trusted |
| It answers nobody before that | Its commits | Bug 90 |
| The log is within its budget, once the cluster has settled | The files' sizes | |

Ordinary runs write too little to strain that budget. So `wear` draws runs of one hot value, a slow home and many power cuts, and checks it at each commit. Those catch bugs 81, 94 and 95.
They also showed that a slow disk holds what comes during a few of its writes: with values of 300 kB, and 80 ms for each write, 17 MB in those runs, and 38 MB in a longer one. It grows no further.
Power cuts every few milliseconds keep spare segments from being removed, and the log then stays at 13 segments. Neither level rose in the second half of 640 commits.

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
A later one let a turn that a remote handoff had fed fall with no word to other hubs. Ordinary seeds caught it only 3 times in 18,000, so we hunted it in storms.
[That mechanism is gone](remote-handoffs.md). The same storms now hunt a hub that drops a turn and spares those that it handed off to.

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
Processor seconds until the first catch, one run each, on a 32-core Xeon loaded by other work. Any change to the draws changes these too.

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

## Long partial partitions
An ordinary run seldom has two cuts at once that outlast a node's lease. `harbor sim --long-partitions` draws little else: 5 to 60 nodes, a majority that always stays, and
cuts of 4 to 16 s, five in eight of them partial. CI runs 400 such *skewed* seeds. They found [four bugs](simulator-bugs.md#under-long-partial-partitions), and no wrong answer.

The hard part is the judge. A node that reaches a majority, but not the leader or its hub, is cut off like any other, and may refuse. The judge must excuse that node, and no other.
It took us [many tries](simulator-bugs.md#the-judges-own-mistakes).

## A bug that it missed

A reader of the code found a transaction that could be applied twice, which over 100,000 seeds had not. A body
overruns its turn, strays, and commits on cached objects while the revocation is still on its way. That takes a
body that reads before it finds what to write, and ends within one link's delay of its deadline; we drew
neither. Both are drawn now, but 2,000 such seeds on the unfixed code still did not find it, since the objects
must be cached in just the right modes too. Its story in `tests/turns.rs` is what guards it. Random runs test
what their author thought of drawing, and do not replace reading.

## Wrong guesses

- Of the 78 failures in the first 1,500 seeds, about 70 were the harness's. Traffic began before the load had
  ended, and nodes were told to step down and then never stopped.
- We took "a minority before and after" for the budget of a growing cluster. Newcomers may join in several
  steps, and a minority of the final membership can be half of one on the way. A newcomer that is not yet
  caught up counts as a lost disk, too: nobody can tell the two apart.
- A fixed deadline for settling called slow runs stuck: one hot object at 225 ms a round trip is slow, and
  right. Now a run is stuck only if its open transactions get no fewer, [nor its Redis clients' actions](bugs/175-slow-run-is-called-stuck.md).
- Our first thought on [bug 6](simulator-bugs.md#the-bugs) was to give those runs a longer lease, since their limits were tiny. But three
  real nodes with a few gigabytes would have met the same. The system changed, and the test did not.

## What it does not model
The real driver and the library's threads are not under it. Processor time is charged only on [modelled machines](machines.md), and bandwidth has no limit. Clocks jump but do not
drift. A disk never returns a wrong answer with a right checksum. It has been [kinder than the world](sixteen-bugs.md#what-the-misses-had-in-common) before.
