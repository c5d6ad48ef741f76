# Seeing a cluster: ask every node, from outside

**Decision.** Whoever wants to know asks every node at once, over HTTP, and puts the answers together. So it works without a quorum, and costs nothing while nobody looks.
Each node keeps its own last five minutes of latencies. The library serves the port too.

## The problem

`harbor status` must answer in two seconds with 1,000 nodes, with or without a quorum, and with some of the nodes
paused. It matters most exactly when the protocol is stuck. And all of observation together may cost the main job 3%.

## Options

| | Without a quorum | While nobody looks | |
|---|---|---|---|
| Nodes report to the leader, through the protocol | Silent: there is no leader | 1,000 wake-ups for each set of reports | Not built |
| Gossip | Works, but stale by seconds | Every node wakes, for ever | Not built |
| **The asker contacts every node at once** | Works | Nothing | Built |

The first two fail on paper, so we did not measure them. With the third, a node knows only itself, and the picture is
a pure function of the answers (`crates/harbor/src/http/monitor`). A paused node still accepts connections, because the
kernel does that, so only a timeout can tell. Asking all at once makes that one timeout, however many are paused.
The view lists every member, so it is not part of each report: it is fetched afterwards, from two nodes.

`why` and `top` ask only role holders, about 50 of 600 nodes: a hub knows what its members cache and wait for.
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

## What it costs the main job

On an idle cluster of 600, scraping took 0.03 cores, and scraping with an open page 0.27. From that we guessed 0.9% of the machine. Under
load it was nearly three times as much.

We ran the main job at a third of its rate, alternately unwatched (logs off, no questions) and watched (logs on, every node scraped each 15 s,
and the questions of a page that follows an object). The machine was a 32-core EPYC virtual machine that ran nothing else, and a fresh one
for each row, so compare only within a row. Medians, with their ranges ([every run](../results/observing.csv)):

| | Runs of each | µs of processor a commit, unwatched | Watched | | p99 ms, unwatched | Watched |
|---|---|---|---|---|---|---|
| A connection for each question | 4 | 469 (464 to 474) | 483 (475 to 485) | +3.0% | 109 | 112 |
| **Connections kept** | 4 | 492 (485 to 501) | 488 (487 to 498) | -0.9% | 128 | 131 |

A page makes its node ask about 750 questions a second, and each opened a connection. A comment said that idle connections would cost more
than they saved; nobody had measured it. With them kept, the cost is lost in the runs' own spread of 3%: the minus sign is noise, not a gain.
Watching costs the same at any rate, so its share at the full rate should be smaller. The counting itself cannot be switched off, and is in both columns.
Scraping still opens a connection each time in this experiment, and TLS was off. The samples between polls (below) came after it, and add about
90 questions a second whose cost we have not measured.

Under load `hot_objects` also walks a role holder's waiting
transactions, once a poll. What a transaction itself pays is a few additions to plain integers. A node that has
served the page keeps about 12 MB more than its neighbours. Any number of viewers on one node share one poll.

## Embedded nodes
`Harbor::start` listened only for peers, so `status` called three working nodes down. The server was in another crate, which no guide mentioned.

| Option | |
|---|---|
| Document a call that starts the server | Whoever forgets it has the same trouble |
| Take the leader's word | Says only up or down, and nothing at all if every node is embedded. Kept for nodes with no `metrics` address |
| Pass questions on over the peers' links | A second way to ask, which fails with the links that it is to diagnose |
| **The library serves the port** | No new mechanism: the code moved. The library now depends on `hyper` and `tokio`, and has one more idle thread |

## History that nobody watched
The charts were differences between polls, so they were empty just when somebody came to see what had happened. Polling for ever would wake every node for ever.
Each node now counts its transactions into one small histogram for each second, and keeps 300: 24 kB, and no timer. A poll asks for the seconds that it lacks, by age, so clocks need not agree.
That replaced the differences. A node that has died takes its share of the unwatched past with it.

## Smaller choices

- **One HTTP port** for metrics, page and admin channel, on `hyper` and a single-threaded `tokio` runtime that also
  handles signals. Its thread had no wake-up in 10 s on any of 1,000 idle nodes. Calls into the node run on threads that
  end after 3 s.
- **No metrics library.** The node counts in integers that its loop owns, so a registry would only be a copy, made at
  each scrape. The text format is 40 lines, and a test gives the result to `promtool`.
- **Passwords only look.** Anything that changes a cluster must be [signed](strangers.md#the-operator) with the cluster file's secret.
  A browser never has that, so no other site can misuse it; nor can whoever takes over a dead node's port.

## What we got wrong

- **`status` gave advice that would have split the cluster.** It quotes what nodes say is the matter. With a site of 200
  cut off from 400 that were serving, the 200 said that too many had restarted, and suggested forcing a start; `status`
  passed that on, with the command. No test had read the whole text. Now, while any majority serves, those cut off from
  it are not quoted, and their own words put the network first.
- **A cap on connections** made newcomers wait, so 128 idle sockets would have made a healthy node look dead. Now the
  oldest connection without credentials makes way.
- **`top` listed only who waited at the instant of each look.** With a storm on one key every half second, four of six
  looks missed it altogether. An object now stays listed for 10 s, as it was at its worst. That was not enough: at 1,000 nodes looks are 3 s
  apart, and in step with a storm each second, the page missed a key with 1,000 waiters for 10 s on end. The watching node now
  also glances at the role holders in between, at random moments. A single short storm can still pass unseen, except in the slow log.
- **`top` put a bystander first.** Every call of a script reads the script's own object, so that had as many waiters as the key that they
  fought over, and at times won the tie. Objects that somebody wants to write now rank first.
- **`status` blamed the network for a node of another wire version.** The node knew better, but we had stopped quoting those who are cut
  off. Its reason for a refused greeting is now shown.
- **The page's p99 was about 250 ms when the true one was 145.** The histogram had no bound between 100 and 250, just where a large cluster's commits fall.
- **"Catching up; this ends by itself"** was also said of nodes that were waiting for a missing member, which does not
  end by itself. We saw it when we rehearsed the deployment guide on four network namespaces.

## Memory over time

Five nodes were filled with 500,000 values of 500 bytes and flushed, seven times over. Each time the tables went back to nothing, and the disks
from about 310 MB to 12. The hub's process did not: it went from 533 MB to 898, and ended at 657. That is no leak in seven cycles, but an operator
will not see memory come back. With 1.4 million values, the hub held only 493,000 of them beside its table, and sent the rest home.
