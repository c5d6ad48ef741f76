# Small clusters: every holder of a role is a hub

**Decision.** In a cluster of 9 to 25 nodes, each home, each standby and the root is a hub. Nine nodes in three sites so have seven hubs, not three, and commit a third more.
Two remain plain members, whose failure needs no new view.

## The problem
A hub is one thread, and a cell was a rack. So nine nodes in three sites had three hubs, and in one rack just one, while most of their cores stood idle.
We wanted more hubs, but two things had to stay: a lone transaction in 2 ms, and members whose failure needs no new view.

## The options
Nine nodes in three sites, under [the comparison with peers](peers.md), with 4,096 transactions open. Three verified runs each, on 16 cores of an AMD EPYC virtual machine.

| Layout | Hubs | Peak, thousands a second | Lone p50, ms | Nodes whose failure is cheap |
|---|--:|--:|--:|--:|
| `cell_size = 9` | 1 | 28 to 36 | 1.05 to 1.26 | 7 |
| A hub for each rack, as before | 3 | 62 to 85 | 1.54 to 1.96 | 2 |
| `cell_size = 2` | 6 | 96 to 112 | 1.88 to 2.23 | |
| `cell_size = 1` | 9 | 101 to 161 | 1.75 to 2.26 | 0 |
| the same, with no vertices for sites | 9 | 101 to 134 | 1.57 to 2.04 | 0 |
| the same as two above, and k = 3 in place of 2 | 9 | 119 to 155 | 1.74 to 2.12 | 0 |
| that, with links and epochs paced | 9 | 114 to 149 | 3.04 to 3.08 | 0 |

Nine hubs are fastest, and leave no plain member. We also thought of starting narrow, and changing to a wider view when a hub is full. That would put a view
change just where the load peaks, and we did not build it.

## The choice
The last column gave it away. With three hubs, seven of the nine nodes held a role already: three homes, three standbys and the root. The loss of any of them
then ended the view. So **those seven may as well be hubs**. The shards stay as they were, and so do the plain members. One rack has one shard, and gets three
hubs: its home, its standby, and a root that it did not need before. The rule covers 9 to 25 nodes in up to three groups, unless `cell_size` is set.

Medians of three runs, old and new in turn ([data](../results/peers-changes.csv)). The new code also spares a hub an allocation and a table entry for each
object that moves, and the benchmark's body became cheaper by about 4% of the profile.

| Nine nodes in | Hubs | Peak a second | Lone p50, ms | Cheap failures |
|---|--:|--:|--:|--:|
| three sites | 3 → 7 | 94,000 → 126,900 | 1.54 → 1.93 → 1.55 | 2 → 2 |
| one rack | 1 → 3 | 55,600 → 76,500 | 1.05 → 1.42 | 7 → 6 |

1.93 ms was too near the limit. A plain member's request went to its hub, and then to another for its site's vertex. That vertex now sits at the plain members' hub.
(The runs that gave 1.55 also had Unix sockets between the nodes, so the gain may be partly theirs.)

Failures cost what they did. The longest wait in `small.toml` at half its rate, in ms, one run each on a busy Xeon:

| | One rack, before | now | Three sites, before | now |
|---|--:|--:|--:|--:|
| A member is killed; paused | 67; 227 | 72; 220 | not measured; 212 | 70; 228 |
| A hub is killed; paused | 176; 620 | 133; 540 | 236; 573 | 221; 532 |

## What it costs, and what is left
- Every commit waits for every hub, so there are more nodes whose slowness shows. Nothing used to wait for a standby.
- In one rack a lone transaction may make twelve hops, where it made six. Clusters of up to eight nodes keep their one hub, unless their sites are 5 ms apart.
- All seven hubs' threads are full at the peak, with a flat profile: copying 8%, allocation 8%, the kernel 18%, and no function of ours over 3%. To use the
  other cores, a node would have to do its sockets, or its shard's table, on another thread.
- One unit of code generation with whole-program optimization gave 146,000 to 163,000 against 107,000 to 151,000. That is within the noise, and it triples the build's time.
- **Wrong guess:** that the disk was next. It takes 800 to 1,000 MB a second at the peak on the Xeon, but a third fewer bytes (k = 3) gained nothing that we could measure.
