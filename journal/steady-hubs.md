# Steady hubs

**Decision.** A busy hub looks at its sockets eight times a tick. At each look it passes requests on to the root, and sends an eighth of its members their packets. It closes an epoch in each tick.
A packet that could not wait does duty for that member's tick. And a quorum in stores needs only a majority that has been heard. This replaces [the cell's step](steps.md), at which all members woke at once.

The tick is 6 ms, and grows as the machine goes from 62 to 84% busy. The code is `hub/tick.rs`, `link/steps.rs` and `Quorum::count_for`. Waits are p50 / p99 in ms.

## The problem
With [stores](log-path.md) the flat job had 54 / 74, and [the floor](floor.md) 28 / 41. By the timetable a commit takes four ticks of 7.5 ms, and it took six or seven.
We traced when in a tick each hub and member ran. **The timetable could not be kept at any length of the tick.** A hub works for 0.6 of a tick. Its members, who all wake at once, fill the cores for another 0.4. A wide hop adds 2.2 ms.
Those three follow each other, and the first two grow with the tick. So work missed its step at random, and each miss cost a whole tick. The floor keeps the same timetable only because it is half as dear.

## Each change
`shift-change` with a million objects, on 600 processes and a 32-core EPYC, for 6 s after 9, with the thin link. Each row has two runs, some minutes apart, and all verified.
Brackets have the share of time that the host stole, where it was over 1%. *Durable* is the median time from an epoch's close. [The patch](../experiments/log-path/steady.patch) has the switches and the traces.

| | Waits | Durable | µs a commit | At hubs | A member waits for a core, % |
|---|--:|--:|--:|--:|--:|
| 682c3d09 | 54 / 74; 53 / 74 | 21 | 129 | 47 | 9.4 |
| Heard since the epoch *began*, and keepers at a hub's priority | 48 / 68; 48 / 67 | 17 | 127 | 46 | 8.5 |
| ... the cell's step at 5/8 of the tick | 53 / 73; 52 / 71 | 16 | 129 | 47 | 7.9 |
| ... ... an epoch in each tick | 50 / 70; 50 / 70 | 18 | 143 | 52 | 10 |
| ... ... ... at 6/8, with two exchanges a tick | 50 / 69; 52 / 73 (2.3) | 20 | 147 | 54 | 11 |
| ... ... ... at 5/8, with hubs and keepers in real time (`SCHED_FIFO`) | 49 / 68; 50 / 71 | 17 | 140 | 50 | 20 |
| The second row, but **a quarter of the cell at each look,** with requests at each too, and two exchanges | 49 / 66 (2.9); 51 / 70 (6.2) | 18 | 142 | 53 | 4.8 |
| ... **an epoch in each tick** | 60 / 170 (6.4); 45 / 64 (1.7) | 17 | 150 | 55 | 5.0 |
| ... ... four exchanges | 61 / 259 (6.6); 42 / 57 | 15 | 140 | 51 | 3.8 |
| ... ... **one exchange** | 47 / 68 (2.0); 42 / 56 | 15 | 136 | 49 | 3.8 |
| ... ... half the cell at every other look | 44 / 61; 43 / 59 | 15 | 146 | 54 | 4.4 |
| ... ... a tick of 6 ms | 39 / 54; 40 / 62 | 15 | 158 | 58 | 5.8 |
| ... ... in real time | 43 / 60; 42 / 59 | 15 | 143 | 51 | 10 |
| ... ... hubs wake for every packet | 40 / 53; 39 / 51 | 12 | 159 | 66 | 6.0 |
| ... ... **eight looks** | 40 / 53; 41 / 56 | 13 | 150 | 58 | 3.2 |

Where a row's first run was spoilt, the other columns are of its second. An epoch in each tick gains nothing while all members wake at once, and about 9 ms once they do not.
Further exchanges gain nothing, since objects ride on the counts too. The simulator agrees with the last row to a millisecond.

## The tick's length
[The pacer](pacing.md) began to lengthen the tick at 82% of the machine. But a real backlog leaves 16 to 26% idle, so it hardly ever did.
These runs have 5 million objects, the fat link, [pipes](hub-loop.md) and [rounds](rounds.md), and lasted 8 s after 8, while the logs still grew. All verified, and none gave anything up. The floor had 28 / 42 and 28 / 40.

| The shortest tick; it grows between | Flat | µs a commit | Peak | µs a commit |
|---|--:|--:|--:|--:|
| 7.5 ms; 82 and 97% | 41 / 56; 41 / 56 | 130; 135 | 40 / 80; 39 / 79 | 153; 159 |
| 7.5; 66 and 82 | | | 50 / 439 (8.4); 41 / 76 | 145; 148 |
| 7.5; 55 and 78 | | | 45 / 81; 44 / 78 | 140; 140 |
| **6; 62 and 84** | 39 / 52; 40 / 55 | 135; 141 | 40 / 78; 41 / 75 | 150; 151 |
| ... with the ring | | | 45 / 97 (1.6); 44 / 84 | 156; 155 |
| ... at 1.5 times the rate, or the peak at 1.2 | 54 / 135 (2.5); 48 / 94 | 102; 102 | 47 / 110; 50 / 358 (2.4) | 132; 134 |
| 5; 55 and 84 | 48 / 86 (9.9); 38 / 53 | 136; 139 | 40 / 75; 40 / 74 | 150; 151 |

[The switches](../experiments/log-path/length.patch) are kept. The differences on a quiet host are a few milliseconds, and the rows with 6 and 5 settle at much the same tick. We took the one that we had also overloaded. The thresholds hold for every crowded machine, and were measured only on this one.
A hub's process is now on a core for 70 to 85% of the time, and the root's for 70 to 80%. **An epoch in each tick takes 21,000 to 25,000 writes a second,** which is twice as many, and over the 15,000 that stores were meant to need.

## Whole runs
Release builds on one 32-core EPYC, in three rounds, in turn ([data](../results/steady-hubs.csv)). All verified. d2128bb9 ran for 60 s, **682c3d09 for only 12,** and the floor for 10. So the older code's figures are not those of whole runs.

| p99, or the share given up | 682c3d09 | d2128bb9 | The floor |
|---|--:|--:|--:|
| Flat | 131 (2); 73; 74 | 563 (11); 51; 58 (1.1) | 56 (8); 44; 41 |
| Peak | 1.6%; 2,018; 8,367 (10) | 7.3%; 16% (4); 80 (1.3) | 46; 60 (2.5); 46 |

- **On a quiet host the flat job has 1.16 and 1.41 times the floor's p99.** Its median second had 50 and 51 ms. With 11% stolen that second had 82, but the whole run ten times the floor's.
- **The peak has 1.7 times the floor's while it holds, and fell behind in two runs of three,** once with next to nothing stolen. It then cost 175 to 192 µs, and turns spent 136 to 151 ms in queues and travel, against 6.
- All twelve short peak runs above held, and one drained a backlog. Three changes to rounds came between those and these, and were not timed: one lap unfinished at most, a window that stretches to three times the travel, and no second visit while the first is out.
  **We do not know whether those or the runs' length made the difference.** Time them apart first. The second is the likeliest, since a wide window has made chains before.

## Hurrying the slowest
A hub could send a grant or an acknowledgement at once if its turn is among the oldest. We simulated a quarter of the job, with the code as built ([the switches](../experiments/log-path/many-machines.patch)).

| | Waits | Wake-ups a commit |
|---|--:|--:|
| As built | 40.3 / 52.7 | 0.81 |
| ... an urgent packet does not put off the tick | 40.2 / 52.3 | 0.85 |
| ... nobody need be heard. Breaks a promise | 40.0 / 52.2 | 0.81 |
| ... twelve looks | 39.4 / 52.0 | 0.86 |
| The oldest tenth's grants go at once; their acknowledgements; both | 40.1 / 52.7; 39.4 / 51.1; 38.9 / 51.0 | 0.84; 0.84; 0.87 |
| Both, for the oldest fifth | 37.6 / 49.0 | 0.93 |
| **No hurrying, and a tick of 6.4 ms** | 36.5 / 48.9 | 0.92 |
| Both for 15%, and a tick of 9; for 30%, and of 10 | 41.7 / 54.6; 42.8 / 56.3 | 0.80; 0.83 |

For the same wake-ups a shorter tick does as well, so we did not build it then. [Real processes said otherwise](laggards.md).

## Who must be heard
A hub counted a member of a store only once it had heard from it since the epoch was whole. That keeps hubs that are cut off from acknowledging. But a quorum is 550 of 600, so it took most of a tick.

| Option | Verdict |
|---|---|
| Heard since the epoch began to arrive | The trials' rule. For some milliseconds after a cut, a hub could acknowledge what was submitted after it. Refused |
| A second count, of those heard | One more field to add up |
| **Each member that is heard speaks for 550 / 301 of them** | Each cell applies it alone, and any quorum then has a majority that was heard. With k = 1 it is the old rule |

Writes never rested on this rule, and the model does not have it. A member that is spoken for must still have its bookmark, and a pack that is marked.

## Wrong guesses
- **That a later step would let more work make it.** It won 3 to 5 ms in single runs before, and lost as much here.
- **That hubs were late because members took their cores.** In real time they never wait for one, and nothing is gained: the members wait instead.
- **That steps must be in phase to be quick.** Only the epochs' closing is.

## The guard
The bounds of `crates/sim/tests/costs.rs` rose with these changes, since they buy time with counts: from 0.03 syncs, 3,700 bytes, 1.46 packets and 0.82 wake-ups a commit to 0.073, 4,200, 1.88 and 1.07.
So that test now also bounds the simulated p99, which fell to 48 ms.
