# Measuring without disturbing

**Decision.** Load comes from a timer on each node's own loop, and follows from the seed. A wait counts from when the transaction was due, whether or not its node submitted it then.
Histories are kept in memory that outlives the node. So a node can improve its figures only by answering.

## The problem
The benchmark shares 32 cores and one disk with the 600 processes that it measures. Whatever it spends, Harbor
appears to spend. And it must not flatter: a generator that stalls with its node hides the very delay that we
are after.

## The generator is a timer, not a thread

Waking an idle process costs tens of microseconds here. A thread that slept until each due time would add a
wake-up to every transaction, and another to hand it to the node. So the generator is a callback on the node's
own loop (`Internal::at`), and submits through the callback API. In a profile of `small.toml` at 30,000 a second
(32-core Xeon virtual machine, busy), its own functions, the bodies and the recording included, were about 2%
of all samples.

The timer has *slack*: a due transaction may wait a little for a wake-up that the node would have had anyway.
The wait counts toward its latency. We gave 48 nodes the main job's 250 transactions a second each, and the
intervals of 600 nodes on one machine (3.55 ms a link), on the same machine, very busy. Three runs of each:

| Slack | A plain member's processor time a transaction | Mean wait |
|---|---|---|
| None | 136, 127, 128 µs | 0.1 to 0.2 ms |
| Half the link's interval | 119, 115, 114 µs | 0.9 to 1.1 ms |
| The whole interval | 115, 111, 124 µs | 1.3 to 1.5 ms |

We had expected more than this tenth, and the effect on the whole latency was lost in the noise. Later, two
clusters run side by side showed another tenth at **1.3 intervals**, where the hub's next packet nearly always comes
first. That was the default, until [the tick](tick.md) gave every submission the same wait.

## Offered load comes from the seed

Each node's arrivals follow from the seed. The report draws them again, and matches the node's log against
them. A transaction that a stalled or dead node never submitted is unanswered, and latency runs from the due
time, so nothing that a node does can improve its figures except answering.

## Where a history lives

It must outlive SIGKILL and a wiped disk, and hold each run before that run can commit.

| | Cost a transaction | Trouble |
|---|---|---|
| Send it to the benchmark | A packet, and a wait for its receipt before committing | Changes the latency that it measures |
| `write` to a file | Three system calls | 20 MB a second of write-back on the disk whose syncs we time |
| Map a file in `/dev/shm` | Stores | Often capped at 64 MB in containers, and left behind by a killed benchmark |
| **Map an anonymous file that the benchmark holds** | Stores | The history must fit in memory, which is checked before starting |

We built only the last. A node maps 256 KiB of it at a time, so a long run does not show as a growing node.

## A fault's target is counted apart, but not for ever

A paused node's transactions wait out the pause, and would swamp the question of whether *other* nodes
waited. The fault's own start and end are not enough to set them apart: a restarted node needs a moment to be
readmitted, and a resumed one has a backlog. So a node remains a target until it commits again. That would
hide a node that never came back, so the allowance ends after 10 s, and the report gives the time taken.

## What a report says went wrong
One list of sentences, `problems`, serves the text, the page and the JSON: each death, each reason for which transactions failed, each backlog.
The exit code stays about wrong answers alone. Before, a death was a line among the progress messages, and none at all if a later fault restarted the node. A failure had no reason.

A reviewer also got "growing backlog" on a run whose slowest transaction took 110 ms. The rule was that the last third's p99 is over 1.5 times the first's,
plus 20 ms, and other work on the machine can do that. We could not repeat it: 9 such runs (32-core Xeon, loaded by other work) gave no warning, though single seconds
went from 19 ms to 204. A wider margin alone would miss a slight overload. A backlog climbs steadily, and a neighbour comes in steps. So the
margin stays 20 ms for a steady climb, and is 100 ms for any other. The rule also compared single bursts, which ranged from 73 to 248 ms in healthy runs; a trend now takes nine.
One object offered 520 transactions a second of 2 ms each is still reported: p99 rose from 1,656 ms to 4,534.
