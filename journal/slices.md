# Slices: splitting the root

**Decision.** The root stays whole, and each site has one vertex. To stay in the main path, a split root had to give 1.3 times the rate on 48 machines. It gave 1.03 to 1.18, so it is now a patch
in `experiments/slices`.

960 nodes on 48 virtual machines of 4 EPYC cores, in 3 sites 4 ms apart, with hosts that stole up to 15%. The flat job on 2 million objects, its hot range grown with the rate. Each run had 2 s of warm-up,
5 s measured and a deadline of 3 s, so the rates include some draining afterwards. One pair each, all verified:

| Offered a second | Commits a second, whole root | With 6 slices | Ratio |
|---|--:|--:|--:|
| 500,000 | 378,000 | 390,000 | 1.03 |
| 400,000, in a noisier minute | 279,000 | 317,000 | 1.14 |
| 500,000, with the hubs' window doubled to 800. Both had a growing backlog | 415,000 | 492,000 | 1.18 |

The whole root used 0.43 to 0.63 of a core, and 0.15 to 0.19 when split.

**Wrong guess:** that the root was the limit. We think that the first limit was the hubs' window: 400 requests, each taking about 45 ms.

The rest records what we built, and what we believed then. With `root_shards = N`, N nodes (*slices*) hold the root's arrows, and the root orders whole *convoys* of requests without reading them.
Where the directory's nodes are made the limit, six slices nearly double what a cluster commits. [The audit](audit-runs.md#the-sixth-audit) ran it under faults on three machines.
All runs below: 600 nodes on a 32-core Xeon virtual machine, 1 million objects, fixed paces, verified, with other work beside them ([data](../results/slices.csv)).

## The problem
[48 machines](scaling.md) committed 365,000 a second of 400,000, with the queue somewhere in the directory. One machine cannot offer that much, so we made the root weak instead. Held to 0.15 of a core it
commits 100,000 a second, which is 1.5 µs a request, or 660,000 on a whole core. Its symptom was that of the 48: requests wait for admission, and objects travel as quickly as ever.
There the root could get about 0.7 of a slower core. So we thought that it was the limit, and that no cheaper root would make capacity grow with machines.

## The options
Each object's line needs only its own arrows, so arrows are easy to split. But all lines must agree with one order, and whoever decides it must not touch each request.

| | Verdict |
|---|---|
| Threads inside the root | Stops at one machine's cores, which the root shares with a hub and its members. Not built |
| The root decides each request, and only its arrows move out | It would keep the decoding, the gate and most of the encoding. Not built |
| No root: each slice merges the sites' batches by the clock | Every request waits for the slowest site, and an idle site must keep talking. Not built |
| Sites send batches straight to the slices, and only their numbers to the root | Our plan on paper. Slices must then hold batches until the root speaks, and drop those that it vetoes |
| **Sites pack a part for each slice, and the root hands the parts on unread** | Links keep their order, so a slice has nothing to merge or hold. Copying the bytes is all that the root pays for a request |

Slices number their orders alike, and a site carries one out when every slice has gone past its number. So it sees just what a whole root would have sent, and nothing below it changed.

Two things need the root to see requests, and they differ in kind.
- **Tours are for speed.** A site sends a request by itself if its objects keep coming up, or the root lately called one hot. A wrong guess costs a long move. 95% of `shift-change` goes in convoys, and 75% of `shift-peak`.
- **Reservations are a promise:** [the bound on retries](discovery.md) rests on them. So no site guesses. While any reservation stands, the root opens every convoy, and is then slower than a whole one.

## Measured
Every node of the directory above the hubs is held to 0.15 of a core, and 250,000 a second are offered. Two runs each, in turn:

| Slices | Site vertices | Commits a second | What is full |
|--:|--:|--:|---|
| None | 3 | 97,000; 102,000 | The root |
| 3 | 3 | 95,000; 97,000 | The sites. The root uses under half its share |
| 6 | 6 | 197,000; 184,000 | The sites |
| 12 | 12 | 225,000; 217,000 | The root again, we think with the packets of 24 links; and the machine |

**Wrong guess:** that splitting the root would be enough. A site's vertex does four fifths of a whole root's work, and more once it also packs and merges. So the setting splits each site's cells among several vertices, too.

With whole cores, at 150,000 a second, the price is within the noise:

| Two runs each | p99 without, ms | With 6 slices | The root's cores without | With | Processor time a commit |
|---|--:|--:|--:|--:|--:|
| `shift-change` | 98, 106 | 99, 92 | 0.34, 0.27 | 0.18, 0.16 | +0%, +4% |
| `shift-peak` | 112, 107 | 106, 118 | 0.38, 0.37 | 0.24, 0.27 | +1%, +7% |

A reader who had not written it found no wrong answer in 22,800 random runs, but made a site refuse a slice whose numbers go back. Of 14 faults that they planted, our first stories caught 5; the tests now catch 13.
The last only keeps a site from learning what is hot.

## What it costs, and what is left
- A request takes one more hop, inside the root's site, and waits for the slowest slice. There are more role holders, whose loss ends a view.
- Each slice tells each site how far it has got, so those packets grow with the square of the setting. Where packets are dear, as [in our tunnels](many-machines.md), that may show.
- Work that stayed inside a site now climbs to the root if it spans two of that site's vertices.
- A cluster that always has a body with reservations gains nothing. Sites could be told which objects are reserved, at the price of a round trip before each reservation holds.
