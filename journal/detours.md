# Going round a link that stands still

**Decision.** A role holder that misses a busy peer for a round and 10 ms asks it, by way of a third node, for copies of its packets.
On 24 machines that took the main job's p99 from a median of 1.5 s to 0.3 s in a bad hour. It does not remove the longest stalls.

## The problem
On [24 machines](many-machines.md) a usual second has a p99 near 55 ms, and a whole run's is ten times that. A few seconds decide it. Timing each step of a round
showed what happens in them: two hubs of 24 get their closings late, and then everybody waits for those two. So it is one link, both ways, and not a node.

A trace of every gap over 70 ms said more. Between 1 and 17 of one machine's links stand still together, for 100 to 1,500 ms, while its other links flow
and no loop of ours is late. Nothing is lost: every retransmission that TCP made was later reported as needless. On an ordinary network a lost
segment does the same for 200 ms. Every round crosses 552 links twice, so a rare event for one link is a common one for Harbor.

## Options
| | For | Against |
|---|---|---|
| A shorter TCP timeout | One line | Nothing was lost, and the resent segment queues behind the first |
| Every packet by two ways | No delay at all | Doubles the packets, which are what limits us |
| Each hub logs its own records | One crossing a round, not two | Still waits for every link, and recovery must be written anew |
| The sender notices missing acknowledgements | Saves one hop | The last packet of every burst looks lost |
| **The receiver asks** | Costs no packet until needed | A stall still costs some 40 ms |

We built only the last (`core/src/link/reroutes.rs`). Packets were already numbered, so a copy is opened only if it is the one that is owed next, and the original is
then dropped. No part above can tell, which is why the argument for safety is one sentence. Senders keep about a tenth of a second's packets, shared and not copied.
The simulator's random runs have detours on in half of their seeds.

## What it gained
The main job at full rate on 1 million objects, 30 s, on 24 machines of 4 EPYC cores, in turn ([data](../results/detours.csv)). Every run verified.

| | p50, ms | p99, ms | View changes | µs a commit |
|---|---|---|---|---|
| Without | 41, 42, 39 | 1,512; 2,838; 539 | 1, 2, 0 | 126, 126, 126 |
| **With** | 39, 42, 39 | 325; 871; 132 | 0, 1, 0 | 129, 129, 128 |

An earlier two pairs, with the first version, were mixed: 973 and 271 ms with, 1,764 and 87 without. Stalls come when they like, so three pairs are
thin evidence. The story in `sim/tests/reroutes.rs` is the firm kind: a link held for 300 ms delays nobody by 100.

## Wrong guesses
- **That one link stalls at a time.** The first version gave up if more than three did. It now goes on up to three quarters of a node's links, tries another way after
  half its patience, and takes the way by which the peer's own ask came. Those last changes came after the table above.

## What is left
A machine whose links all stall still stops everybody. Heartbeats have [a way round of their own](hails.md).
