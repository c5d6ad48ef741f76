# What a backlog costs its member

**Decision.**
- The periodic check looks only at transactions that are due, and at runs that are with the driver (`member/open_txns.rs`, `admission/agenda.rs`).
- At most 72 Rust bodies of a node keep threads while they wait for keys (`admission/threads.rs`). Others wait with no run, or start over with what they have found.

## The periodic check
**The problem.** Every 50 to 100 ms a member walked all its open transactions three times, and all that waited for a place once: for deadlines, for offers and for bodies.
In a run that had collapsed, that and admission's counts were [7 to 8 µs of 50](short-path.md#with-stores). So a member became dearer just when its machine had least to spare.
Withdrawing one dropped future walked all that waited, too.

| Option | Verdict |
|---|---|
| Remember the earliest deadline, and walk only after it | Under lasting overload some deadline has always just passed |
| A sorted set, from which each transaction removes itself | Two operations on a tree for each commit, and a body's time moves its deadline |
| Walk a bounded part at each check | Deadlines would be late by the length of the backlog |
| **A heap that is sifted when it has doubled** | Chosen. A commit adds one entry, and nothing is done at its end |

One that is past its deadline and waits only for the log leaves the heap, and comes back if it loses its record. The simulator checks that no deadline and no body goes unwatched.
With 4,000 transactions behind one key, the check now looks at under 100 in 0.4 s, where each of its turns used to walk them all. `Counters::txns_checked` guards that.

A profile of the old build showed two more costs. From 128 open transactions on, admission counted each one's objects in a hash table, which grew with the backlog and missed the cache.
Now an object is counted only from its second recent user on, which a table of 4 KB tells. And the backlog filled [the dense page](runtime-path.md), which each allocation then searched in vain. Now a full page is left alone until 64 KB have come back.

These are plain members in `shift-change` on 600 processes, at 2.2 times its rate, with a backlog of seconds. Each run verified.

| Share of a member's processor time | Before | After |
|---|--:|--:|
| The walks, by the profile of one run each | 8.1% | 0.1% |
| Admission's counts | 4.6% | Not profiled |
| Searching the dense page | 2.0% | Not profiled |

The last two changes, with [that of the ping](one-wake-up.md), were dealt to half the members of one run, and saved those 5.1%. We did not measure them apart.
With the walks gone, and the first of that entry's changes, the overloaded cluster gave up 19% of its work where it had given up 29%.

**What is left.** Runs that wait for a thread are still walked at each check. And a backlog's own transactions fill more memory than the cache holds.

## Threads
**The problem.** A Rust body that discovers a key [keeps its thread](running-bodies.md#a-paused-rust-body-keeps-its-thread), and a process allowed 4,096. With distant sites, 150 nodes used up all the process ids of their machine.

Such a body now needs a *permit*. The hard part is that threads are concurrency: 72 permits and 120 ms of trips are 600 commits a second.

| Option | Verdict |
|---|---|
| Lower the process's limit | Declared bodies would find no thread either, and those that wait in `block_on` have a right to theirs |
| Guess by the body's type whether it will pause | One closure often serves declared and undeclared work alike |
| Wait for a permit, at the start or after the first discovery | Built first. It held far less, as below |
| Never keep a thread: start over at each discovery | It breaks the bound on retries |
| **Without a permit, start over up to three times, and then wait** | Chosen. A short chain needs no thread, and a long one waits its turn |

A body that has declared nothing first waits, and so loses no run, unless the oldest has waited for 200 ms. From then on one object has only a third of the permits, so that a key which a slow body holds does not stop all other discoveries.

Six nodes in three sites 40 ms apart, with chains of two to four keys of which the first is declared, for 8 s. The machine was busy, the processes had 4,000 threads between them, and each figure is one run, which verified.

| Offered a second | | Committed | p50 | Retries a commit | Most threads of a node |
|--:|---|--:|--:|--:|--:|
| 12,000 | Before; two runs | All | 171; 154 ms | 0.04 | 275; 213 |
| | Waiting for one of 80 permits | 88% | 4.8 s | 1.0 | 106 |
| | **Starting over first** | All | 154 ms | 1.1 | **102** |
| 24,000 | Before | All | 2.2 s | 0.12 | 1,322 |
| | Waiting for one of 80 permits | 28% | Never | 1.0 | 184 |
| | **Starting over first** | 96% | 169 ms | 1.9 | **108** |

**That is the price:** bodies are run again where they were not, and at 4,000 a second for each node the longest chains miss their deadline of 10 s, which a thousand threads had met. A node that can afford those raises `paused_bodies`.

**What failed.** The first build could deadlock where the system refuses threads. The driver keeps the next free thread for a run that has stood aside. That transaction then waited for a permit, and the permit's holder for that thread.
Nine of 600 random runs were stuck, and the one that we traced showed that. Now only a transaction whose last run had begun can wait for a permit.

**What is left.** A worker that takes over 40 ms to wind up an abandoned run is replaced, so a machine that is short of cores may see more threads for a moment.
