# Laggards

**Decision.** Four changes to [the tick](steady-hubs.md) and [the tour](tour.md).
1. A hub hurries the grants and acknowledgements of its oldest fifth, the *laggards* (`hub/turns/laggards.rs`). It does so once in a tick for each member, and not at all once the pacer's stretch is 2.
2. Members are served at six looks of the eight: not at the exchange, nor just before it.
3. The tick is at its longest from 80% busy, for 84, and whenever thousands wait at the root of a machine that is 62% busy.
4. The tour has four legs out, for five, on one machine. Between machines it keeps five: on 24 simulated ones four raised the peak's p99 from 86 ms to 111 on quiet hosts, and from 343 to 458 on uneven ones.

## The problem
The flat job had a p99 of 51 to 52 ms, for a target of 50, and the peak 72 to 74.

A flat transaction waits for its member's tick, and then takes a whole number of ticks. That number depends on the member's phase: one that is served just after the exchange misses it with its request, and then its objects, and then its acknowledgement.
So the tail is of whole ticks that were missed by a little. A packet that is hurried also moves the member's phase to just after what it had missed.

For the peak we traced each turn in the simulator, on a `crowded` machine. Times run from a hub's taking the request to its accepting the record.

| The turn's hottest object, by rank | Share, % | p50; p99, ms | Mean at the root; travelling; queued | Of the slowest 1%, % |
|---|--:|--:|--:|--:|
| 1 | 1.0 | 52; 79 | 26; 8; 15 | 33 |
| 2 to 8 | 2.9 | 41 to 46; 72 to 75 | 26; 8; 5 to 10 | 41 |
| 9 to 32 | 4.0 | 35 to 39; 66 to 69 | 26; 8; 2 to 3 | 25 |
| 33 to 128, mostly in the line | 6.6 | 17 to 21; 42 to 54 | 9 to 13; 8; 0 | 2 |
| The rest | 85 | 14; 28 to 37 | 5; 5; 0 | 0 |

So the tail is the tour, and all of it goes at the hottest object's pace, with a lap of about 42 ms.

## Each change alone
We [drew settings](../experiments/laggards) for phases of 2 or 3 s, on 600 processes and 32 EPYC cores with the thin link, and fitted each switch's effect. **These phases were not verified.** Errors are standard errors.

| The flat job: 57 draws with nothing stolen | The better second's p99, ms | µs a commit |
|---|--:|--:|
| Acknowledgements of the oldest 8%; 20% | −1.3 ± 1.1; **−3.7 ± 1.1** | −0.5; +1.5 ± 2.2 |
| ... by their age when durable, for that when the epoch closes | +0.3 ± 0.9; in the quieter run −1.7 ± 0.7 | −1.6 ± 1.7 |
| Grants of the oldest 8%; 20% | −0.8 ± 1.0; **−2.1 ± 1.1** | −0.6; +1.1 ± 2.2 |
| Members at looks 1 to 6 | −0.1 ± 1.2 | **−7.5 ± 2.5** |
| ... at 3 to 7; at 4 to 7; at 4 to 0 | +4.1; +2.5; +0.7 ± 1.3 | +0.9; −4.8; +0.5 |
| A tick of 7.25 ms, for 6 | +0.3 ± 0.9 | −16 ± 2 |

We do not know why looks 1 to 6 are cheaper. A member that is due at another look waits a little longer, so it may just be woken less often.

| The peak: 40 draws on a quiet host | The better second's p99, ms | µs a commit |
|---|--:|--:|
| Five legs out, for four; seven | **+8.8 ± 3.3**; +16.5 ± 2.9 | +2.6; +4.4 |
| A tick of 8.5 ms, for 7.25 | **−4.6 ± 2.3** | −10 ± 1 |
| Acknowledgements of the oldest 8%; 20% | −1.6; +2.6 ± 2.9 | +4.1; +5.7 ± 1.4 |
| A second, slower tour for objects from 625 writes a second; from 900 | +9.9; +10.6 ± 3.1 | +2.7; +2.1 |
| A round gives an object to two cells; to a site | +2.7; +0.9 ± 3.7 | 0 |
| A hot turn's objects are hurried from their homes too | +2.6 ± 2.5 | +1.4 |
| A tour from 333 writes a second, for 200 | +2.5 ± 2.3 | +2.3 |

Another 40 draws met a slower host, and most of them fell behind. There the longer tick halved p99 and two tours raised it by 70%. Five legs seemed a quarter better than four, but within the error. **So four may cost something on a slow host.**

| The peak after a stop of 0.7 s: 30 draws | Thousands of commits a second | Thousands left after 3 s |
|---|--:|--:|
| A tick of 11 ms, for the pacer's; of 13.5 | 0; **+13 ± 4** | −4; **−46 ± 12** |
| Two tours | −14 ± 3 | +47 ± 10 |
| Hurried acknowledgements; hurried fetches; sites as owners; a window that grows at once | −1; +1; −3; −3 ± 3 | |
| Five unfinished rounds, for three; a line of 8,000, for 3,000 | −4; −4 ± 3 | |

Hurrying gains the peak nothing and costs it time, which is why it ends as the machine fills.

## Together
Verified runs of 8 to 12 s with the thin link, in turn, before the bound for each member. Brackets have the core-seconds stolen from the command.

| | 46a7d4b4 | With these, and [the shrinking window](standing-queues.md) |
|---|---|---|
| Flat, p99 in ms | 214 (101); 58 (4); 54 (1) | 63 (28); 53 (7); 115 (1), from one slow second |
| ... the last pair's median second | 53 | 48 |
| Peak | 179 (58); 84 (5); 80 (2) | 84 (10); 106 (14); 82 (1) |
| ... after a stop of 0.5 s | Still 1.8 s behind 5 s later (31) | Usual within 3 s (2) |
| ... at twice its rate, thousands a second | 120 to 128 (2) | 154 to 171 (3) |

So the peak's p99 did not gain what the draws had promised. The stop's two runs had unlike hosts. On another machine the last code committed only 128,000 at twice the rate, with 18 core-seconds stolen.

## Whole runs
Release builds, in three rounds of 60 s, in turn ([data](../results/release.csv)). All verified. Brackets have the percent stolen, where it was over 1.

| p99, or the share given up | [The baseline](baseline.md) | b3ee2c13 | 239dd9ef | The floor |
|---|--:|--:|--:|--:|
| Flat | 46%; 43%; 47% (2) | 4,005 (2.5); 5,675; 6,346 | 49; 49; 20% (31) | 41; 41; 53 (6) |
| Peak | 57%; 57% (1.4); 92% (38) | 14%; 5.6%; 39% (8) | 72; 72; 14% (18) | 48; 47; 88 (10) |

The third round's host was busy, and less so during the floor's runs, so it does not show what the floor does with 18 to 31% stolen.
The flat job takes 134 µs where the floor takes 72, and the log has 19 ms for its 12. That leaves Harbor a third of the machine to spare, and the floor two thirds.

## Other runs
- 46a7d4b4 with the thin link, for 8 to 10 s. The flat job at 1.5 times its rate held, with a p99 of 118 ms at 103 µs. Cells of 25 and 75 had 54 and 57 ms, for 51. With a file for each member it had 1,922.
  `zipf-80` held a half and a quarter of its rate with 156 and 73 ms, and `zipf-99` a tenth and a twentieth with 318 and 108. We tried no higher rates. `--servers 24` could not load, since its members shared the disk's space with the guests.
- bcdfe1df, beside other work that had filled the machine: `blackout` gave up 23%, and `site-cut-off` 31%. Both verified, and both were behind before their faults.
- A lone `SET` on five nodes, at each node in turn, three times: a p50 of 1.2 to 2.0 ms at b3ee2c13, and 1.5 to 1.9 at bcdfe1df.

## What the tests found
- With no bound for a member, one that has eight transactions in a tick got 2.8 packets in it. The draws had no such bound. With it the simulated main job takes 1.05 wake-ups a commit, for 0.97 with no hurrying, and stays within the old bounds of `costs.rs`.
- With four legs, a hub that stood still for 90 ms had its turns taken for late. Less work was under way, and the tour's patience followed that. Patience is now counted in legs, and does not end while turns still do.

## Wrong guesses
- That [a shorter tick does as well as hurrying](steady-hubs.md#hurrying-the-slowest), as it does in the simulator. On real processes it costs 16 µs, and gains nothing.
- That the cooler touring objects would be quicker on a tour of their own. We suppose that the turns which want objects of both tie the two together.
- That serving all members in the best half of the tick would save a tick. We suppose that they queue for the cores again.
