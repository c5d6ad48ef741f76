# Advice that loses no data

**Decision.** The core reports what is wrong as an enum, and `harbor/src/troubles.rs` has the words. One function, in `http/monitor/disks.rs`, may advise giving up a disk, and does so only while the cluster serves and a majority has caught up.

## The problem
With 4 of 7 nodes stopped, `status` said to start each "on an empty disk if need be" ([bug 295](bugs/295-advice-loses-data.md)). The sentence was chosen by one node's state, and is true only of a minority.
Some forty such sentences were spread over the core, the monitor and the commands. The monitor told them apart by searching the core's English.

We read each against every state in which it could be given.

| Advice | Lost data if | Instead |
|---|---|---|
| A stopped node: an empty disk, `replace` or `remove` | Half are down; or the cluster has one or two nodes | Its own disk. The rest comes from the one function |
| A hung disk: kill the node, and start it on another | The same | The same |
| A paused node: it is safe to kill it | Its tables are the only copy | Only while the cluster serves |
| A damaged identity file: empty the directory | It is the only node, or others have failed | Keep it, and ask `status` |
| A foreign, forked or outgrown disk: empty it | The other side is the wrong one | The same |
| Damage on a disk: replace it | Other nodes are down | Once all are up |
| After `write-off`: start them on any disk | The cluster was serving, and others were down | Ask `status` |
| A cold start: write them off | Nothing, since the cluster refuses. But it was said of a majority too | Only if it would end the wait |

## The options
| | Verdict |
|---|---|
| Add a condition to each sentence | The reader must count at night, and the next sentence forgets it |
| Allow empty disks whenever those down are a minority | After a power cut, a node that runs may have lost its disk too, and the poll cannot see that. An emptied disk cannot be had back |
| **Erase nothing until the cluster serves; before that, a write-off** | A write-off erases nothing, and the cluster itself counts it with the empty disks. It costs one more command |

A node alone cannot know whether the others can do without its disk, so what it says by itself, in its log or in an error, never has anybody erase one.
`Error::Stopped` still carries words, since programs match on it. `is_replaced` compares them with those that are made from the enum.

## How we know
`monitor/tests.rs` puts up to eight nodes in each of seven states, with and without a leader, and checks the words against a count of its own. It also wants a way forward in each.
`cli/tests/operate/advice.rs` stops from one to four nodes of seven clusters, empties every disk that `status` allows, and reads all writes back.

## Limits
No poll shows a disk that was put back to an older copy, so the advice to write off says that it depends on this. And advice is as old as the poll: a failure after it counts too.
