# Preferred nodes

**Decision.** A node may say, in its answers to the leader, that it should hold roles. Placement favours those nodes, but only among the eligible, and in a large cluster
only for one busy role and two standbys each. Homes move to them warm, by way of the standby.

## The problem
Placement took all machines for equal. On a cluster of many small machines and a few large ones, the root could land on the smallest.

## Options
None was timed: they differ in what an operator can get wrong.

| Where it is said | Verdict |
|---|---|
| In the membership, beside site and rack | Agreed by Raft, so it could change only by removing the node and adding it again |
| A list in the leader's settings | Leaders with different files would move the roles to and fro |
| **In each node's `Ack`** | Chosen. No format on disk changes, a flag on the command line works, and a restart of that one node changes it |

| What it means | Verdict |
|---|---|
| Only these may hold roles | Their loss would stop a cluster that has its majority |
| These always come first | The last preferred node of 600 would be root, site, hub and 16 standbys, on one thread |
| They win ties | A second role is never a tie, so a small cluster would need 7 of its 9 nodes named |
| **They come first until each has one busy role and two standbys; without limit up to 25 nodes** | Chosen |

A group with no preferred node borrows a spare one from its site, so the large machines may share a rack.

## Moving a home
A shard that moves cold is rebuilt from the log while its objects wait. So a preferred successor is first made the standby, even in the home's own rack, and the view that
evens out lopsided homes hands it the shard. That reuses the wait for warm standbys, and adds no timer.

The danger is two rules that undo each other, with a view change each time. A test draws 1,000 clusters with failures and changing preferences, and demands that
each comes to rest within eight views, and that no living home's shard moves cold. Run on more seeds, it found three such loops in our drafts:

| Seed | The loop | The rule now |
|--:|---|---|
| 31 | Groups borrowed the nodes that were hubs already, so each view changed the next one's groups | Lending depends on the preference alone |
| 23,391 | A successor and the evening of loads moved two shards to one group, and then both back | Loads are reckoned as they will be after the successors |
| 135,300 | The old root was kept as its group's hub, so the root had to move, in every view | A hub with no shard is its group's first preferred node |

Of 300,000 seeds, all now come to rest within 16 views. A few need more than eight, such as one with 58 cells of two nodes. Two random fault runs in thirteen have preferred nodes.

## A preferred node that is slow
It [hands over](slow-holders.md) like any other. But if the role was what made it slow, it looks quick at once, and the preference brought the role back: 10 times in three
simulated minutes. Now it counts as any other node for 32 s, and twice as long each further time.
