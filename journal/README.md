# The journal

One entry for each key decision: the problem, the options with their numbers, what we chose, and what we got wrong.
Figures name their machine. Their data, and the commands that repeat them, are in [`results/`](../results/README.md).

Older entries, and their file names, use older words and paths: *round* for epoch, *ledger* for log, *relay* for handoff.
[A table](structure.md#words-that-older-entries-use) translates them.

| The protocol | |
|---|---|
| [The directory](directory.md) | One tree and all objects at once, against Arrow, Ivy and a home per object |
| [Hubs](hubs.md) | Why objects do not go node to node, and how large a cell should be |
| [Custody](custody.md) | Turns: what a record names, what a member caches, and how a handoff can fail |
| [The ring](ring.md) | The scheduler: four rules, and what pays beside them |
| [Stability](stability.md) | Drawn workloads that must not collapse; isolation, slow members, and what one object can take |
| [The ring on real machines](ring-on-real-machines.md) | What traces showed that the simulator had not, and why its timeout fed itself |
| [The sweep](scheduler.md) | Superseded: the scheduler before it, and the four rivals |
| [Discovery](discovery.md) | Bodies that name nothing ahead, and the bound on retries |
| [Local conflicts](local-conflicts.md) | Reserving at the hub first, so that work among neighbours stays among them |
| [Procedures](procedures.md) | Moving the call in place of its objects, exactly once, without endangering the hub |
| [Snapshots](snapshots.md) | Readers that lock nothing, and wait for no writer |
| [Waiting](waiting.md) | `retry` with no polling, no lost wake-up and no herd |
| [Roll calls](roll-calls.md) | Reads with no sync, and no hole in the log |
| [Popular reads](popular-reads.md) | Transactions that write their own objects, and only read a busy one |
| [Large values](large-values.md) | Bounding the bytes of every frame, link and epoch, by waiting |
| [Stamps](stamps.md) | Epochs in place of clocks |
| [The ledger](ledger.md) | The log: erasure coding over every node, and checkpoints in the same log |
| [The log by origin](log-by-origin.md) | Each hub logs its own writes, and homes apply them afterwards |
| [Recovery](recovery.md) | The recovery point, and why it loses nothing |
| [Rebuilding a shard](rebuilding.md) | From every disk at once, while the other shards serve |
| [A cold start without every member](cold-start.md) | Why only an even cluster can spare one, and what the operator may write off |
| [Generations](generations.md) | Two processes under one node's id |
| [Scans](scans.md) | Why every page waits for an epoch |
| [Scrubbing](scrubbing.md) | Finding corruption before the data is needed |
| [Preferred nodes](preferred-nodes.md) | Letting an operator say which nodes hold roles, without making any of them vital |
| [Views](views.md), [Raft](raft.md), [noticing failures](failure-detection.md), [slow nodes](slow-nodes.md), [stalls](stalls.md) | Agreeing among 1,000 voters when no disk can be trusted |

| Speed | |
|---|---|
| [One machine](one-machine.md), [the baseline](baseline.md) | The main job on 32 cores |
| [Many machines](many-machines.md) | The main job on 24, stage by stage |
| [Peers](peers.md), [small clusters](small-clusters.md) | Nine nodes against PostgreSQL and Redis |
| [Three copies](three-copies.md) | What the first promise costs, measured |
| [Pacing](pacing.md) | Poll delays, Unix sockets, and batching more as a machine fills |
| [One tick](one-tick.md) | One packet between two hubs in each epoch, and epochs that follow the load |
| [Overload](overload.md), [push-back](push-back.md) | A window at each hub; callers that wait, and deadlines |
| [Slow tours](slow-tours.md) | Why the peaked job collapsed on real machines, and three wrong guesses |
| [Haste](haste.md) | Superseded. The priority boost: putting a hot object's neighbourhood first |
| [Leaps](leaps.md) | Handoffs between cells: built, and removed, since real machines are quicker without |
| [Cache misses](cache-misses.md) | A cheaper root, which was not the cure |
| [Scaling](scaling.md) | What stops 48 machines, and what we tried |
| [Slices](slices.md) | Removed: splitting the root gained too little on 48 machines |
| [Detours](detours.md) | Rerouting around a stalled link |
| [Partial partitions](partial-partitions.md) | Asking who reaches whom before assigning roles |
| [Link health](link-health.md) | One table and one probe for data links, and one lease for giving up |
| [Slow holders](slow-holders.md) | A role holder that is much slower than its peers hands over |
| [Standbys](standbys.md) | Their loss ends no view; and where a killed hub's time goes |
| [Hails](hails.md) | Indirect heartbeats: a stalled link must not end a view |
| [Running bodies](running-bodies.md) | A stack for each run, and few threads |
| [Syncing](syncing.md), [shared flushes](shared-flushes.md), [the process profile](process-profile.md) | What a sync and an allocation cost |
| [Processor time](processor-time.md) | A node's cost is its cold wake-ups, and not its copies |
| [Crates](crates.md) | What a production build leaves out, the packages' names, and the test against cycles of modules |
| [The library's front](library.md) | Three handles, faults behind a feature, and which libraries replaced our own code |
| [TLS](tls.md), [injected delay](injected-delay.md) | The links between nodes |

| Using it | |
|---|---|
| [The Redis protocol](redis.md), [WATCH](watch.md) | An unmodified client's retry loop, with a bound |
| [The envelope](envelope.md), [typed values](typed-values.md) | Keys that Rust and Redis share, and types that change |
| [Collections](collections.md) | A queue and an ordered map made of objects, and what an operation need not read |
| [Python](python.md) | Bodies in greenlets on the node's own threads, and what the GIL costs |
| [Strangers](strangers.md), [Lua's advisories](lua-advisories.md) | What a hostile caller can take from a node |
| [Upgrades](upgrades.md) | One format number, raised by the operator; and how to change a format |
| [Observing](observing.md), [backups](backups.md), [local clusters](local-clusters.md) | The operator's side |

| How we know | |
|---|---|
| [The structure of the core](structure.md) | One folder for each part, no cycles, and the words that older entries use |
| [Sixteen bugs](sixteen-bugs.md) | What broke each promise, the fixes, and why our checks missed them |
| [The simulator](simulator.md) | Random runs, planted bugs, and the bugs that it found and missed |
| [Modelled machines](machines.md) | Charging for processors in the simulator, and how near that comes to the real cluster |
| [Redis in the simulator](redis-simulation.md) | Real sessions under random faults, and a search for the order that explains them |
| [The checker](checker.md), [measuring](measuring.md) | Verifying every answer of a benchmark without disturbing it |
| [A second reading](review-of-fixes.md) | What the fixes of sixteen bugs had missed, and whether the changed tests are as strict |
| [The audit](audit.md), [changed tests](changed-tests.md) | The promises, checked on real processes |
| [Fuzzing](fuzzing.md) | Clients, peers and disks that lie |
