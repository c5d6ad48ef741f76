# The structure of the core

**Decision.** Each part has one folder, and depends only on those before it in this list:
`types`, `table`, `link`, `context.rs`, then `admission`, `directory`, `log` and `views`, then `hub` and `member`, then `roles`, then `node.rs`.

- All shared data and every message is in `types`, a leaf.
- A part gets inputs as calls, and gives effects to the `Context`. No part reads what another has left there, but for the state of the links.
  A complaint or a protocol violation is a `Notice`, which the node takes after the call.
- The rival schedulers are behind `member/contention.rs`. In the directory they only switch the tours off.
- Each mechanism that only buys speed has its own files: `log/fanout/aggregators.rs`, and each `prefetch.rs`.
  Their switches went with [remote handoffs](remote-handoffs.md): no operator could reach them, and only one test used any.

The glossary keeps 35 terms, of 79. A test in `crates/tidy` checks every link in the documents and, outside the journal,
every path and `file.rs::function` that they name, so that the map cannot go stale unnoticed.

## The problem
A review found 13 of the 19 modules in one cycle, 33 type names with two or more meanings, and some 160 words of our own.
The context had five fields through which parts signalled to each other, and the node drove the member's lease and half of the reroutes.

## How we knew that nothing changed
A random run's fingerprint hashes when each node got each input, and every packet's bytes. We compared 360 runs before and after:
240 plain, and 40 each with partial partitions, with two processes under one id, and with root shards. All were equal.
So variants and fields kept their order, and no format's version changed.

## Options
- **Raft's log in `types`, or control messages as opaque bytes.** A new voter is sent the whole Raft log, so the leaf must name it.
  Bytes would hide that, but would change the wire and blind the simulator's traces. So the data is in `types`, and its rules stay in `views`.
- **The outbox in a folder of its own.** The context holds the outbox, and probes and reroutes need a context, which is a cycle.
  Two folders would break it, but split the links. Instead `link` takes a `LinkContext`, which borrows the few fields that it needs.
- **A violation as an error that is returned.** That is the more usual, but some twenty places deep in the hub and the directory can find one,
  and their callers could do nothing but pass it up.
- **Prefetching as a setting.** Its calls are in tables that have no context, so it was a constant.

## What is not confined
Prefetching has one-line calls in the tables
and the log's loops. An optimistic rival still needs the member to give up a turn as its body starts, and to sleep.

## A newcomer's trial
With only the documents and the names, a reader new to the code found the commit point, the acknowledgement, and what happens when a hub dies,
each at the first try. These misled them:

| What misled | Now |
|---|---|
| The map said that a record holds reads, and that the Redis crate uses only the public library | It holds only writes; walks and the expirer use `harbor::internal` |
| The map left out a Redis command's way in, complaints of a lost link, and logging the uncertain tail again | All three are in it |
| Admission's header left out the callers' limit, the urgent bypass and deadlines, and used the directory's word "admit" | It has them; work is *let in* |
| "Commit" named three moments | The member calls `send_record`, the hub's `accept` commits, and `Durable` says that it stands |
| `Outcome`, `Lease`, `Term` and Redis's `Turn` suggested other things | `AcceptedRecords`, `GiveUpTimer`, `TimeBounds`, `WatchTransaction` |
| Redis's `admit`, the detector's `sweep`, and the hub's `settle` and `witness` had other meanings elsewhere, or none | `authorize`, `mark_silent`, `run_until_idle`, `note_peer_closed` |
| Session, attach, confirm, counted and group were never defined, and "token" stood alone | Each is defined in its module's header; the documents say which token |
| Mechanical renaming had scarred some tests' names, and left aliases of old flags and settings | Mended, and dropped |

## Words that older entries use
Some, such as *round*, *keeper* and *lobby*, have since been given [a new meaning](../crates/README.md).

| Then | Now | Then | Now |
|---|---|---|---|
| round, stamp | epoch | epoch | view span |
| ledger | log | cut | recovery point |
| pass; base | checkpoint; log start | deputy | standby |
| whole | caught up | keeper; steward | log server; log writer |
| tally; teller | quorum; aggregator | piece; bundle | cell fragments; fragment batch |
| lineage; horizon | log id or cluster id; acknowledgement bound | line; shelf | wait queue; object table |
| kept | cached | relay; leap | handoff; remote handoff |
| herald; recant | pre-grant; cancel | lobby; curfew; laggard | admission queue; throttle; straggler |
| guard; ward; pin token | reservation; its holder; priority token | exile; helping | separate tour; quantum |
| post; detour; hail | outbox; reroute; indirect heartbeat | sounding; chart; retreat | connectivity probe; matrix; fallback |
| deal; convener; seat | placement; bootstrap coordinator; voter id | patience; pace | timeout or give-up timer; interval |
| haste; strain | priority boost; tour backlog | slice; convoy | root shard; batch |
| custody | turns: the hub and the member | original; copy | exclusive copy; shared copy |
| nap; temper | poll delay; process profile | heir; era | successor; group number |
| knock; welcome | join request; snapshot | freight; doorstep; roster | flow control; fetch queue; session table |
