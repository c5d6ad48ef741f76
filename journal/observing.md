# Seeing a cluster: ask every node, from outside

## The problem

`harbor status` must answer in two seconds with 1,000 nodes, with or without a quorum, and with some of the nodes
paused. It matters most exactly when the protocol is stuck. And all of observation together may cost the main job 3%.

## Options

| | Without a quorum | While nobody looks | |
|---|---|---|---|
| Nodes report to the leader, through the protocol | Silent: there is no leader | 1,000 wake-ups for each round of reports | Not built |
| Gossip | Works, but stale by seconds | Every node wakes, for ever | Not built |
| **The asker contacts every node at once** | Works | Nothing | Built |

The first two fail on paper, so we did not measure them. With the third, a node knows only itself, and the picture is
a pure function of the answers (`crates/observe/src/survey`). A paused node still accepts connections, because the
kernel does that, so only a timeout can tell. Asking all at once makes that one timeout, however many are paused.
The view lists every member, so it is not part of each report: it is fetched afterwards, from two nodes.

`why` and `top` ask only role holders, about 50 of 600 nodes: a hub knows what its members keep and wait for.
But role holders know objects by hash alone. Sending names up the tree would tax every transaction for the sake of a
rare look. So `top` asks a hub who waits, and asks those nodes for the name. An object whose waiters all finish in
between is shown by its hash. In one look at a storm on 1,000 nodes that was 4 of the top 12, none with over 3 waiters.

## Measured

On a 32-core Xeon virtual machine, shared with other work (load average 60 to 170), in a build with `opt-level = 2`.

| `harbor status` | |
|---|---|
| 1,000 nodes, all up | 0.15 s |
| 100 of them paused | 1.16 s |
| 644 of them paused, no quorum | 1.16 s |

Processor time of all 600 nodes of an otherwise idle cluster, over 15 s:

| | Cores | Over idle |
|---|---|---|
| Idle (before and after) | 0.23, 0.24 | |
| Prometheus's load: every node's `/metrics` each 15 s | 0.27 | 0.03 |
| One `top` or page: a survey each 1.8 s | 0.37 | 0.14 |
| Both, and the page following an object 8 times a second | 0.51 | 0.27 |

So scraping costs 0.1% of the machine, and everything together 0.9%. That is not the same as an A/B run of the main
job, which the machine was too noisy to resolve. Under load `hot_objects` also walks a role holder's waiting
transactions, once a survey. What a transaction itself pays is a few additions to plain integers. A node that has
served the page keeps about 12 MB more than its neighbours. Any number of viewers on one node share one survey.

## Smaller choices

- **One HTTP port** for metrics, page and admin channel, on `hyper` and a single-threaded `tokio` runtime that also
  handles signals. Its thread had no wake-up in 10 s on any of 1,000 idle nodes. Calls into the node run on threads that
  end after 3 s.
- **No metrics library.** The node counts in integers that its loop owns, so a registry would only be a copy, made at
  each scrape. The text format is 40 lines, and a test gives the result to `promtool`.
- **Passwords only look.** Anything that changes a cluster needs a token derived from the cluster file's secret, a
  different one for each node. A browser never has one, so no other site can misuse it; nor can whoever takes over a
  dead node's port.

## What we got wrong

- **`status` gave advice that would have split the cluster.** It quotes what nodes say is the matter. With a site of 200
  cut off from 400 that were serving, the 200 said that too many had restarted, and suggested forcing a start; `status`
  passed that on, with the command. No test had read the whole text. Now, while any majority serves, those cut off from
  it are not quoted, and their own words put the network first.
- **A cap on connections** made newcomers wait, so 128 idle sockets would have made a healthy node look dead. Now the
  oldest connection without credentials makes way.
- **`top` listed only who waited at the instant of each look.** With a storm on one key every half second, four of six
  looks missed it altogether. An object now stays listed for 10 s, as it was at its worst. A single storm shorter than
  the gap between two looks can still pass unseen, except in the slow log.
- **"Catching up; this ends by itself"** was also said of nodes that were waiting for a missing member, which does not
  end by itself. We saw it when we rehearsed the deployment guide on four network namespaces.
