# Stamps are rounds

## The problem
Objects move on before their writes are durable. After a crash we must keep a set of transactions that is closed
under "read from", holds every acknowledged one, and is the same on every shard. Something must name that set.

## Options
**Hybrid logical clocks** were the first design. Every record gets its own stamp, every hub-to-hub message carries
one, hubs promise homes to stamp nothing more below some value, and each home cuts blocks at its own pace. But:

- a block holds stamps above its own promise, so trimming and recovery each need a second bound;
- each shard has its own durable prefix, so a member acknowledges 24 things, and a hub counts 24 things;
- shards drift out of step, so a member's one sync serves some shards late;
- a record exactly at the cut may have reached one of its two shards.

**Epochs from a pacemaker**, as in COCO, remove all four, but add a node that everybody waits for, and a wide hop
from it.

**Rounds with no pacemaker** are what we built. Each hub has one open round and stamps every record with it. It closes
the round when something waits and the pace allows, or the moment it hears that another hub has. Closing sends that
round's writes to every hub, each of which is a home.

We did not build the first two, so we have no figures for them. The choice was made on the count of cases.

## Why this is enough
Closings travel on the same ordered links as objects. So an object written in round 7 reaches another hub only after
that hub has closed round 6, and nobody reads from a later round than its own. No message needs to carry a stamp.
Nothing finer than a round is needed either: a round is durable as a whole or not at all, and a count of writes that
travels with each object tells a home which of a round's versions is the last. A block holds only that one, so 3,000
writes to one berth cost the log one for each round.

Real time is respected too. A transaction is acknowledged after every hub has closed its round, so whatever starts
later gets a later one.

## What it costs
Every hub sends to every hub in every round: 576 packets at 24 hubs, and as many again for fragments. Counts go only to one *teller* in each site.
That is what rules out very small cells (see [hubs](hubs.md)). The watermark waits for the slowest hub, but it did
under the clocks too.

## Falling into step
Hubs that close on hearing of a closing, and then wait a full pace, would stay one wide hop behind the first for ever,
and every round would be durable that much later. A hub that hears from another site therefore shortens its next wait
by half the widest round trip.
