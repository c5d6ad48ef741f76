# The ring by sites, and hubs that speak to the root

**Decision.** Sites under 5 ms apart have no vertices, [unless each has one cell](bugs/506-bursts-collapse-between-near-sites.md). The ring admits a site at a time, with two batches unfinished, and [now three](peak.md).
A batch's orders and objects leave at once, a hub listens while it has such turns, and it reports the end of its last one at once. In a cluster of over twelve cells the hubs divide twelve windows.

**The peak is not held.** With cells of 25, about 130,000 of its 150,000 a second commit, and the hottest objects wait for seconds. The cap on a batch and the followers stay, though we had meant to delete both.

Real runs are of 600 processes on otherwise idle 32-core EPYC virtual machines, with 500,000 objects, for 3 s after 3 s of warm-up. Each cell is **one run,** and all verified. Waits are p50 / p99 in ms.
So short a warm-up leaves the backlog of the cold start in the figures, and a p99 of seconds is bounded only by the run's end. [The losers](../experiments/ring-by-sites) are patches.

## No sites
| `shift-change` | Waits | In the directory; travel, ms | µs a commit; at the root |
|---|--:|--:|--:|
| With sites | 74 / 101 | 13.4; 7.9 | 159; 2.6 |
| Without | 72 / 104 | 12.4; 7.1 | 158; 2.8 |

We had expected 6 ms. But the stage now holds the waits for the tick's steps, which hide the two hops. The root's pass was not rewritten, and its figure includes its work as a member.

## With no cap and no followers
These ran before members lent their segments. The *hot part* has the peak's 5,000 hottest objects, at 50,000 transactions a second.

| | Hot part | Its lap, ms | `shift-peak` | Acknowledged, thousands a second |
|---|--:|--:|--:|--:|
| The old ring, with sites and hubs that do not listen | 292 / 2,481 | | 162 / 2,409 | 132 |
| By sites, no cap, no followers | **90 / 163** | 60 | 3,959 / 5,248 | **9** |
| ... three batches unfinished | 103 / 204 | 70 | 3,457 / 4,581 | 17 |
| ... a hot turn's other objects leave at once | 82 / 149 | 52 | | |
| ... hubs do not listen | 241 / 380 | 173 | 1,900 / 2,747 | 60 |
| ... hot from 20 writes a second | 111 / 211 | 69 | 3,347 / 4,427 | 21 |
| ... no handoffs | 339 / 532 | 257 | | |
| ... eight times the patience | 96 / 173 | 63 | | |
| ... cells of 50 | 793 / 1,541 | 643 | 3,020 / 4,552 | 24 |

Listening cost the hubs nearly five cores on the hot part, since every packet then wakes them.

## With both
After lending, on a host that stole 1 to 21 core-seconds from each run.

| | `shift-peak` | Acknowledged | Lap, ms | Hot part |
|---|--:|--:|--:|--:|
| **By sites** | 143 / 2,902 | 130 | 188 | 258 / 2,723 |
| By cells, with a lap under way | 66 / 3,659 | 122 | about 350 | 402 / 3,331 |
| By sites, no followers | 823 / 3,980 | 97 | 250 | 299 / 3,454 |
| ... half the cap; twice the cap | 91 / 2,929; 338 / 3,798 | 131; 114 | 111; 300 | |
| ... hubs do not listen | 132 / 1,940 | 138 | 164 | |
| ... whole windows | 166 / 2,972 | 126 | 191 | |
| ... hot from 100 a second; from six hot turns, not three; both | 165 / 3,254; 218 / 3,334; 528 / 3,387 | 125; 124; 117 | 188; 243; 310 | |
| ... **cells of 50** | **83 / 440** | 147 | 74 | |

Only with cells of 50 did the backlog drain: its three seconds had a p99 of 681, 286 and 134. One run is too little to change the layout for.
Listening shows no gain on a full machine. It stays for what it does where there is room.

## Patience
Two rules changed after those runs, and only stories have tried them. When the ring's patience ends, it leaves every unfinished batch behind.
And the patience follows the turns that the oldest batch has ended meanwhile, if those are more than are under way. A large batch otherwise lost it as it drained, and a stall of 90 ms made it late.
Fixing it at the start of the wait gave an unrelated hot object 64 ms, and by the batch's size 61, where `isolation.rs` allows 60.6.

## How waiting feeds waiting
- **In the ring.** A lap served 28,000 to 40,000 parked requests a second, whether it had 1,700 or 25,000. We think that a large batch is one chain, whose work lies on a few processes at a time. The peak asks for 33,000.
  A late lap holds more objects, so more of them count as hot: on the hot part, 0.56 of the requests were parked while the ring kept up, and 0.9 when it did not. That takes the demand past the limit, where it stays.
  With no cap the lap then grows until all work waits. With one, all hot objects get equal shares of it, and the hottest take the whole loss. **This loop is not broken.** Next we would share a full batch by the length of each backlog.
- **At the window.** A request that has waited for 200 ms leaves its hub's window, but keeps its objects. So 24 windows of 600 let in 72,000 a second however few commit. [Half of that ends the chains](tick.md).
  A cold request that queues behind a hot turn keeps its place for a lap, which we think is why followers are needed.

## Wrong guesses
We chose the first design on [a model](../experiments/ring-by-sites/model.rs). Its p99 in ms, without the log, if a wake-up is late by 0.15 and by 0.4 ms on average:

| | All | Cold | Cold, with followers |
|---|--:|--:|--:|
| By cells, a lap under way | 69; 220 | 31; 113 | 45; 173 |
| By sites, three unfinished | 63; 214 | 24; 104 | 44; 169 |
| By sites, two | 54; 178 | 19; 64 | 45; 140 |

- **That neither the cap nor followers were needed.** The model recovers from a stall without them. But its hubs are cheap, and it knows which objects are hot, so heat cannot spread.
- **That all requests should be sorted once a lap is late.** In the model, at 1.25 times the rate, that gave 75 / 134 for 15 / 116. On real processes, parking more is the collapse. Not built.
- **That the root should hear one number from each hub.** It must know *which* turn is late, to leave only that one behind. So each end is still reported, but only a hub's last makes a packet. We did not time the messages.

## Not done
Handoffs across cells, the rivals, `zipf-80`, `own-yard`, `far-yards`, `one-berth`, stalls and fresh draws on real processes were not measured on this ring.
`harbor sim --stability` failed 25 of the seeds 0 to 299 on 7147bca1. Nine of those have a later view change, which no scheduler mends.
On this ring, of fresh seeds from 61000 on, 15 of the 128 that finished in our time failed. None had a wrong answer. 7147bca1 fails 14 of those 15 too.
But **61026 collapses only now:** its bursts of undeclared bodies have 32 ms before a cold start and 9,828 after it, where they had 737 and 654. That is [bug 506](bugs/506-bursts-collapse-between-near-sites.md), whose likely cause is the loss of the sites' vertices.
Bugs [71](bugs/71-storm-has-more-aborts-than-commits.md) and [73](bugs/73-long-waits-after-a-disturbance.md) stay open: all their tests still fail as expected.
