# Epochs in place of clocks

**Decision.** Each hub has one open epoch, and puts every record that it accepts in it. It closes the epoch when something waits and [the interval](one-tick.md) has passed, or the moment it hears that another hub has.
An epoch is durable as a whole or not at all. There is no clock, and no node that sets the pace. The code is `log/epochs.rs`.

## The problem
Objects move on before their writes are durable. After a crash we must keep a set of transactions that is closed
under "read from", holds every acknowledged one, and is the same on every shard. Something must name that set.

## Options
We built only the last, so we have no figures for the others. The choice was made on the count of cases.

| | Verdict |
|---|---|
| Hybrid logical clocks, our first design. Every record and every message between hubs has a stamp, hubs promise homes to stamp nothing more below some value, and each home cuts blocks at its own pace | A block holds stamps above its own promise, so trimming and recovery each need a second bound. Each shard has its own durable prefix, so a member acknowledges 24 things, and a hub counts 24. Shards drift out of step, so a member's one sync serves some late. A record exactly at the recovery point may have reached one of its two shards |
| Epochs from a pacemaker, as in COCO | Removes all four. But it adds a node that everybody waits for, and a wide hop from it |
| **Epochs with no pacemaker** | Removes all four, and adds no node |

## Why this is enough
Closings travel on the same ordered links as objects. So an object written in epoch 7 reaches another hub only after
that hub has closed epoch 6, and nobody reads from a later epoch than its own. No message needs to carry a stamp.
Nothing finer than an epoch is needed either. A count of writes that travels with each object tells a home which of an epoch's versions is the last.
A hub's block holds only its last, so 3,000 writes to one berth cost the log one for each epoch and hub.

Real time is respected too. A transaction is acknowledged after every hub has closed its epoch, so whatever starts
later gets a later one.

## What it costs
Every hub sends to every hub in every epoch: 576 packets at 24 hubs. Until [the log by origin](log-by-origin.md) it was as many again for fragments. Counts go only to one aggregator in each site.
That is what rules out very small cells (see [hubs](hubs.md)). The watermark waits for the slowest hub, but it did
under the clocks too.

## Falling into step
Hubs that close on hearing of a closing, and then wait a full interval, would stay one wide hop behind the first for ever,
and every epoch would be durable that much later. A hub that hears from another site therefore shortens its next wait
by half the widest round trip.
