# The journal

Why Harbor is as it is. This page tells the story of the design in ten minutes. [The index](#the-entries) then has one entry for each key decision:
the decision as it stands, the problem, the options with their numbers, and what we got wrong.
[The architecture](../ARCHITECTURE.md) maps the code, and [the glossary](../docs/glossary.md) has our words.

If you read only eight entries, take these.

| To learn | Read |
|---|---|
| Why objects travel, and by way of hubs | [The directory](directory.md), [hubs](hubs.md) |
| How a write outlives 299 disks, and what that costs | [The log](log.md), [stores](stores.md) |
| How near the hardware's limit the main job is | [The floor](floor.md), [where the time goes](where-the-time-goes.md) |
| How we got hot objects wrong, and then less so | [The tour](tour.md) |
| Whether the promises hold | [Their checks](promise-checks.md) |

## The job
A port plans its berths and cranes on 600 machines, in 24 racks at three sites. Together they run 150,000 transactions a second, each on two to eight of 5 million objects.
That is the *main job*. In its peaked form, one transaction in a hundred wants the same object.

Every transaction must be strictly serializable. Once acknowledged, it must survive the loss of any 299 of the 600 disks. The figure that matters is the p99 of the wait until then.

Most stores send a transaction to its data, and retry it if it meets another. Harbor does the opposite. **A transaction stays on the node that submitted it, and the objects travel there.**
So its body can be an ordinary closure. And conflicts are put in order beforehand, so a body that names its objects normally runs once.

## One transaction
![A member asks its hub for a turn. The directory orders the request, and other hubs send the objects. The body runs, the hub accepts its record, and the caller is answered once enough disks have synced.](transaction.svg)

The steps are numbered as in [the architecture](../ARCHITECTURE.md#the-life-of-a-transaction). In [an early run](machines.md#calibration) on 24 machines the mean wait was about 41 ms:
9 to be ordered, 7 for the objects to come, 0.1 in the body, and 24 in the log. The rest of this page says why each step is there.

## Packets are dear, so each rack has a hub
On paper an object should go straight from the node that had it to the node that wants it. But a packet to an idle process costs 30 to 45 µs, just to wake it.
And any two of 600 nodes exchange only two objects a second, so nothing can be batched.

So a member talks to one node, its rack's **hub**, and hubs trade objects with each other. That adds a hop at each end, but a pair of hubs exchanges 1,300 objects a second, in few packets.
With every node its own hub, a sixth of the job [could not be held](hubs.md). With one for each rack it had a p99 of 44 to 48 ms.

The hub also makes most failures cheap. It grants a member a **turn** on its objects, and no write counts until the hub has accepted it.
So if the member dies, the hub shuts it out and [carries on from its own copies](turns.md). Nobody votes, and nothing is rolled back.

## One order, so nothing deadlocks
Published directories find one object at a time. A transaction wants several, and separate queues deadlock. One must then take the objects in a fixed order, which multiplies the wait, or abort somebody.

Harbor's **directory** is a shallow tree: hubs, sites, and a root. A request climbs until all its objects lie below it, and there joins all their queues in one step. So all queues agree on one order.

We [modelled three rivals](directory.md), and the tree is not the fastest. A home node for each object waits 0.6 ms less, and spreads its load far better.
We keep the tree because it never aborts, gives each node one link, and has a place where a scheduler can see the waiting work.
Its price is that the root sees nearly every transaction. [Splitting the root](slices.md) gained too little to keep.

## A hot object goes on tour
Served in order of arrival, an object usually crosses between sites at each move. That takes 2 ms, so it can serve 500 transactions a second, and the peak offers it 1,600.
Worse, each of those waiters holds its place in four other queues. So the jam spreads to transactions that never wanted the hot object.

The scheduler therefore **parks** such requests, holding nothing, and sends the object round the racks in order. Each visit serves all who wait there, and neighbours hand the value straight on.
In the simulator, 3,000 transactions on one key [took 175 ms](sweep.md#five-schedulers) that way. Retrying with back-off had finished 34 of them when its run ended.

This is the part that we got wrong most often. The [first scheduler](sweep.md) learnt its limits from measured delays, and on real machines those delays fed themselves.
[The ring](ring.md) replaced it with four rules, and fell off a cliff on a crowded machine. Today requests are admitted in [**rounds**](rounds.md), each of which gives an object to one rack, so a backlog makes each move serve more.
The hottest objects tour in [short legs](tour.md) at a pace of their own, and a long backlog waits unseen in [a lobby](peak-backlog.md). A sharp peak at full rate is still what Harbor is worst at.

Not every body can name its objects first. One that [discovers](discovery.md) them may lose a run, and then gets reservations, [at its hub](local-conflicts.md) first and then higher up. That bounds its retries at 8.
A transaction that only reads takes no turn at all, but [a snapshot](snapshots.md).

## Every disk holds a little of everything
Three copies are not enough for the promise: when 299 of 600 disks go, they lose an eighth of all objects. And 300 copies would be 33 GB a second.

So [the log](log.md) is erasure-coded. Each hub codes [its own writes](log-by-origin.md) into 600 **fragments**, one for each member, and any 200 rebuild them. Once 500 are synced, any 299 disks may go.
That writes three times the bytes, as three copies would. [The real price](three-copies.md) is eight times as many syncs. So members that share a disk can keep their fragments in one [store](stores.md).

A hot object cannot wait for a disk at every move. So objects move on at once, and only the caller waits. All that is accepted within a few milliseconds, anywhere, forms one **epoch**, which becomes durable as a whole.
Nobody can read from a later epoch than its own, so whatever prefix of epochs survives a crash is consistent. [That needs no clock](epochs.md).

Every commit therefore waits for every hub, and for every link between hubs. Much of our work on speed went into that: [one packet a link in each epoch](one-tick.md),
[a way round a link that stalls](stalled-links.md), and [replacing a hub that is slow](slow-holders.md).

## No disk is trusted
Raft assigns the roles, and one assignment is a **view**. No transaction passes through Raft. When a hub, a site or the root fails, all commits pause, and a new view begins.
Its [recovery](recovery.md) works out from the fragments which epochs can have been durable. Members then read from the log which of their records survived, and run the rest again. Their callers see only a delay.
A planned change needs none of that: it is [a handover](handover.md). A member that was away [repairs](repair.md) its own fragments from the others'.

Raft assumes that a server remembers its votes. Ours may not: the promise lets a disk be put back to an older state, and a node cannot tell.
So each run of a process is [a new voter](views.md), which counts among the failed until it has caught up. After a power cut nobody can vouch for a disk, so the cluster waits for all members, or all but one.
[No rule can spare more](cold-start.md), though we had hoped for 199.

## The floor says what is left to gain
A model could not tell how much of the wait was the machine's. So we built [the floor](floor.md): the same data path, on real processes and disks, with no handling of faults. Harbor is timed in turn with it.
That showed that the main job [waited for the disk](where-the-time-goes.md), which led to stores. What remained was mostly waking 600 processes on 32 cores, so busy hubs keep [a tick](steady-hubs.md).

## Overload makes callers wait
At first a full node refused work, which broke our own promise that every transaction commits. Now each hub lets only [a window](overload.md) of requests into the directory, and the rest [wait](push-back.md).
Large values [wait for room](large-values.md) in the same way. Only a caller's own deadline turns it away.

## How we know
The protocol is one state machine, with no sockets, threads or clock. [The simulator](simulator.md) drives that same code through random faults, and a seed repeats a run exactly.
Planted bugs show that its checks can fail. Every benchmark has [its whole history checked](checker.md). [Our black-box audit](audit.md) attacks real processes, knowing only the promises.

That was not enough. With all of them passing, one reading of the code with intent to break it found [sixteen bugs](sixteen-bugs.md), and broke each of the five promises.
The simulator had been kinder than the world, and our test clients had been polite.

## What we learnt
- **Wake-ups cost more than bytes.** Removing copies gained nothing that we could measure. [Waking less](processor-time.md) saved a sixth of the processor time on one machine. On 24 it saved 6% and lengthened the waits, so we took it out.
- **Choose in the simulator, and confirm on real machines.** It [comes within 15%](machines.md) on the flat job, and flatters the peaked one.
- **Run a control.** Our first power cuts kept every write. [So did a build that never synced](audit-runs.md#power-cuts).
- **An excuse in a check is a place where a bug can live.** So a fault test changes only [under a second reader's eye](changed-tests.md).
- **Take out what does not pay.** The designs that lost are in [`experiments/`](../experiments), and their entries stay here.

## The entries
An entry's figures are of the code of its day, and name their machine. Their data, and the commands that repeat them, are in [`results/`](../results/README.md). [Performance](../docs/performance.md) has today's figures.
A few entries, and files of results, still use older words, which [a table](structure.md#words-that-older-entries-use) translates. Some tell of transactions that were *refused*: that was before overload made callers wait.

| Who goes first | |
|---|---|
| [The directory](directory.md) | One tree and all objects at once, against Arrow, Ivy and a home per object |
| [Hubs](hubs.md), [small clusters](small-clusters.md) | Why objects do not go node to node, and how many hubs there should be |
| [Turns](turns.md) | What a record names, what a member caches, and how a handoff can fail |
| [The tour in short legs](tour.md) | What a trace shows when the peak falls behind, and why rounds replaced the ring |
| [Working off a backlog at the peak](peak-backlog.md) | Why the peak had a second stable state: legs that are paced apart, and a lobby |
| [Laggards](laggards.md) | Serving the oldest ahead of the tick, and what did not shorten the tour |
| [Standing queues](standing-queues.md) | Why overload with short deadlines lost half its work, and a window that shrinks |
| [Rounds](rounds.md) | A scheduler that a backlog makes more efficient, harsh and crowded hosts, and a window that follows the latency |
| [Discovery](discovery.md), [local conflicts](local-conflicts.md), [extensions](extensions.md), [crowds](crowds.md), [reading on](reading-on.md) | Bodies that name nothing ahead, and the bound on retries |
| [Snapshots](snapshots.md), [roll calls](roll-calls.md) | Readers that lock nothing, and sync nothing |
| [Popular reads](popular-reads.md) | Transactions that write their own objects, and only read a busy one |
| [Procedures](procedures.md) | Moving the call in place of its objects, exactly once |
| [Waiting](waiting.md) | `retry` with no polling, no lost wake-up and no herd |

| The speed of the path | |
|---|---|
| [The tick](tick.md) | One packet a tick for a busy member, and why that alone gains little |
| [Steady hubs](steady-hubs.md) | Serving a share of the cell at each look, in place of one step for all |
| [The tick's steps](steps.md) | Hubs in step with no common clock, twelve hubs, and where the rest of the main job's time goes |
| [Twelve machines](twelve-machines.md), [an earlier trial](many-machines-tick.md) | One pace for one machine and for many, what a stalled host costs, and reroutes that know it from a stalled link |
| [The path through a hub](hub-path.md) | One slot for each object, looked up once |
| [The hub's event loop](hub-loop.md), [pipes](pipes.md) | A thread for sending, prefetches in bursts, a guided build; and shared memory between neighbours |
| [The member's path](member-path.md) | Slots, a shelf for finished runs, and polls that leave idle parts out |
| [A member's path outside the core](runtime-path.md) | A seldom alarm, one poll a tick, and a heap in one huge page |
| [The short path](short-path.md) | Rare state behind one pointer, and busy code on few pages |
| [One wake-up](one-wake-up.md) | A member's instructions and cache misses, counted by single steps |
| [Usual lines](usual-lines.md) | What a member prefetches as it wakes; pipes without bells; and why cores of their own gain members nothing |
| [Backlogs](backlogs.md) | A backlog costs its member no walk and no thread |
| [From a send to its handler](wire-path.md) | Fields of fixed width, in buffers that are kept and shared |
| [The cliff](cliff.md) | Why the flat job fell into seconds on a slow host, and did not come back |
| [Cores of their own](own-cores.md) | Why the peak fell behind while a third of the machine was idle |

| Durability | |
|---|---|
| [Epochs](epochs.md), [one tick](one-tick.md) | Group commit with no clock, and how often it happens |
| [The log](log.md), [by origin](log-by-origin.md) | Erasure coding over every node, checkpoints, and who codes what |
| [What the log costs](log-cost.md), [new segments](new-segments.md), [its bytes](log-bytes.md) | Homes, standbys and coding; why zeros held up the disk; and k on one machine |
| [Three copies](three-copies.md) | What the first promise costs, measured |
| [Syncing](syncing.md), [shared flushes](shared-flushes.md), [lending](lending.md), [stores](stores.md), [their speed](log-path.md) | What a sync costs, and how we know that it happened |
| [Durable writes](durable-writes.md), [marks](marks.md), [branches](branches.md) | Which syncs are trusted, telling damage from a torn write, and a copy from its original |
| [Scrubbing](scrubbing.md), [belief against disk](belief.md) | Finding damage before the data is needed, and holding only what a start would find |
| [Held room](held-room.md) | A full disk is an answer, and never a death |
| [Addresses and seals](record-addresses.md) | Telling a misplaced record or a wrong fragment from a right one |

| Failures | |
|---|---|
| [Views](views.md), [Raft](raft.md) | Agreeing among 1,000 voters when no disk can be trusted |
| [Recovery](recovery.md), [rebuilding a shard](rebuilding.md) | Which epochs count, and why nothing is lost |
| [Resizing](resizing.md) | Changing the members without writing all the data first |
| [Old Raft files](old-raft-files.md) | Reading formats 26 to 28, and keeping the two sides of a forced start apart |
| [Cold starts](cold-start.md), [founding](founding.md), [removed nodes](removed-nodes.md), [generations](generations.md), [catching up](catching-up.md), [repair](repair.md) | Starting without every member; why one cluster never becomes two; two processes under one id; no vote or answer before that; how a member gets what it lacks |
| [Handing over](handover.md) | Why a planned change of view needs no recovery |
| [Noticing failures](failure-detection.md), [standbys](standbys.md), [the stall at a view change](stalls.md), [on real machines](failovers.md), [with stores](store-failover.md) | Where a failover's time goes |
| [Link health](link-health.md), [links that stand still](stalled-links.md), [their progress](link-progress.md) | One lease for giving up; ways round a stalled link; telling narrow from sick |
| [Partial partitions](partial-partitions.md) | Asking who reaches whom before assigning roles |
| [Slow nodes](slow-nodes.md), [slow role holders](slow-holders.md), [slow members](slow-members.md) | Nodes that are late, but never silent |
| [Preferred nodes](preferred-nodes.md) | Letting an operator say which nodes hold roles |

| Under load | |
|---|---|
| [Overload](overload.md), [push-back](push-back.md) | A window at each hub; callers that wait, and deadlines |
| [Starvation](starvation.md) | Every queue, who may pass in it, and a random run in which clients keep coming |
| [Large values](large-values.md) | Bounding the bytes of every frame, link and epoch |
| [Stability](stability.md), [bundles](bundles.md) | Drawn workloads that must not collapse |
| [Pacing](pacing.md), [processor time](processor-time.md) | Waking less, and batching more as a machine fills |
| [The process profile](process-profile.md), [cache misses](cache-misses.md) | Allocators, priorities and tables |
| [Proofs](proofs.md) | On a small cluster a Redis write waits for one epoch, and not for two |
| [Running bodies](running-bodies.md) | Bodies run on the loop's thread, and a paused Rust body keeps one |

| Measurements | |
|---|---|
| [One machine](one-machine.md), [the baseline](baseline.md) | The main job on 32 cores |
| [The floor](floor.md) | What the main job costs with no handling of faults, and what a commit costs Harbor |
| [Where the time goes](where-the-time-goes.md) | The main job beside the hardware's limit: each stage, each role, and why the slowest are slowest |
| [Early figures](early-figures.md) | The headline figures of 86b2857 and earlier |
| [Many machines](many-machines.md), [scaling](scaling.md) | The main job on 24, stage by stage; and what stops 48 |
| [The tick on many machines](tick-on-many-machines.md) | Whether the tick and lending gain where machines are not crowded |
| [The cost of the fixes](cost-of-fixes.md) | The main job in turn with 370d2925, and it and the features in turn with 4d2deb90 |
| [Peers](peers.md) | Nine nodes against PostgreSQL and Redis |
| [Measuring](measuring.md), [injected delay](injected-delay.md) | A benchmark that neither disturbs nor flatters |
| [Steady tests](steady-tests.md) | Tests that do not measure the host's disk |
| [The tests, side by side](side-by-side.md) | Where the time of a full run goes, and what may overlap |

| Using it | |
|---|---|
| [The library's front](library.md), [typed values](typed-values.md), [the envelope](envelope.md) | The Rust interface, types that change, and keys that Rust and Redis share |
| [Guests](guests.md) | Transactions from any process: seats that need no Raft, and a hub that trusts nothing |
| [Spreading](spreading.md) | Large data splits where it lies, and is dealt out over the members |
| [Ten gigabytes](large-data.md) | No write and no planned change of view walks the log |
| [The thin table](thin-table.md) | Small values lie packed, in parts that split |
| [The memory limit](memory-limit.md) | Workers go on in a full cluster, and waste takes no room |
| [One state and one time](one-time.md) | How a run, a snapshot and a listing judge expiry |
| [Ageing](ageing.md) | When a token, a placeholder or a script ends |
| [Collections](collections.md), [writing large ones](collection-writes.md), [scans](scans.md) | A queue and an ordered map made of objects; walking all keys |
| [Tables](tables.md), [the order of times](order-of-times.md) | Rows with indexes, stripes, and splits that are put off |
| [Streams](streams.md), [their roots](stream-roots.md) | Recent records in the key's object, and older ones in the tree |
| [Restoring to a moment](restoring-to-a-moment.md), [archives by position](archives-by-position.md) | A backup that follows the feed keeps writes as they are stored, so a replay knows of no kind of value |
| [Messages](messages.md) | Publish/subscribe as notes in the feed: sent exactly if their transaction commits, with no lock and no set-up |
| [Flushing](flushing.md) | An atomic `FLUSHALL` beside clients that go on |
| [Records](records.md), [loads](loads.md) | Types as data, by which JSON is checked; exports and imports |
| [The feed](feed.md) | Every commit under a prefix, in one order, with no object that all writers want |
| [The Redis protocol](redis.md), [its bounds](redis-bounds.md), [databases](databases.md), [WATCH](watch.md), [abandoned requests](abandoned-requests.md), [its edges](redis-edges.md) | Unmodified clients, a retry loop with a bound, and clients that hang up |
| [Python](python.md) | Bodies in greenlets on the node's own threads, and what the GIL costs |
| [Strangers](strangers.md), [Lua's advisories](lua-advisories.md), [TLS](tls.md), [bad objects](bad-objects.md) | What a hostile caller can take from a node |
| [Upgrades](upgrades.md), [format 31](format-31.md), [room for a copy](room.md), [backups](backups.md), [salvage](salvage.md), [of stores](salvage-of-stores.md), [its collections](salvage-by-checksums.md), [those whose keys are lost](salvage-of-rootless-collections.md), [observing](observing.md), [advice](advice.md), [what the runbook leaves out](runbook-edges.md), [local clusters](local-clusters.md) | The operator's side |

| How we know | |
|---|---|
| [The simulator](simulator.md), [modelled machines](machines.md), [Redis in it](redis-simulation.md) | Random runs, planted bugs, and how near it comes to a real cluster |
| [The bugs that it found](simulator-bugs.md) | Twenty-two, and the campaigns of seeds |
| [The checker](checker.md) | Verifying every answer of a benchmark |
| [Our audit](audit.md), [its runs](audit-runs.md), [changed tests](changed-tests.md) | The promises, checked on real processes |
| [The list of promises](promises-list.md), [its checks](promise-checks.md), [the fine print](fine-print.md) | The first 92, frozen; a verdict on each after the fixes; and what became of each exception |
| [Sixteen bugs](sixteen-bugs.md), [a second reading](review-of-fixes.md) | What reading found, and why our checks had missed it |
| [The bugs](bugs/README.md) | Over 900, most of them found by reading, each with its cause, fix, test and cost |
| [Suspicions](suspicions.md) | What that reading only suspected, and a verdict on each |
| [Assumptions](assumptions.md), [a second reading](second-reading-of-the-last-fixes.md) | What the code takes for granted of clients, kernels and containers, and what of that was wrong |
| [Traps](traps.md) | Each way in which a draft of the design broke, with its test |
| [Fuzzing](fuzzing.md) | Clients, peers and disks that lie |
| [The manual](manual.md) | Keeping the documents, the names of tests and the files short and plain |
| [The structure of the core](structure.md), [crates](crates.md) | One folder for each part, and no cycles |

| Superseded or removed | |
|---|---|
| [The sweep](sweep.md) | The scheduler before the ring, its four rivals, and why it collapsed on real machines |
| [The ring](ring.md), [on real machines](ring-on-real-machines.md) | The former scheduler's four rules, and what traces showed that the simulator had not |
| [The ring by sites](ring-by-sites.md) | Hubs that speak to the root, larger batches, and why the peak is still not held |
| [Convoys](convoys.md) | Why the peak held up cold work on real machines |
| [The peak's backlog](peak.md) | The warm-up, full batches, and the switches that did not help |
| [A branch that was lost](lost-branch.md) | The tick on real machines, and other figures whose code is gone |
| [Remote handoffs](remote-handoffs.md) | Real machines are quicker without |
| [Slices](slices.md) | Splitting the root gained too little |
