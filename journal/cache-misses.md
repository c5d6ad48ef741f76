# Cache misses: a table that can be fetched ahead, and packed messages

**Decision.** Objects live in a hash table of our own, whose places can be prefetched. Messages are packed into bytes as they are sent. The root became a quarter cheaper on an
EPYC. That did not end `shift-peak`'s collapse. The cluster as a whole gained **next to nothing**.

## The problem
In a collapse the root ran at 0.7 to 0.8 of a core. On the flat job a third of its time was in the table of arrows, although it already looked at a packet's objects before using them.
A look-up branches on what it finds, so those misses did not overlap; and for an absent object it never touches the place that the insertion will. Another fifth was at plain loads and copies,
which we put down to stores into cold lists of messages.

## What we changed
- **`ObjectMap`** probes linearly from a place that follows from the id, so a prefetch needs no load. `hashbrown` cannot tell that address. A role holder reads 24 messages ahead and prefetches their entries, and then their values.
- **A batch is bytes.** A value is copied while it is still in the cache, and unpacked only when its turn comes. The log's large messages stay whole.

| Cores, `shift-change` at full rate | Root | Sites | Hubs | Members |
|---|--:|--:|--:|--:|
| A 32-core Xeon, at fixed intervals, one run each: before | 0.34 | 0.91 | 8.87 | 10.89 |
| After | 0.31 | 0.76 | 8.29 | 11.04 |
| A 32-core EPYC, in turn, the quietest of three pairs: before | 0.48 | | 10.60 | 12.86 |
| After | 0.35 | | 10.31 | 13.71 |
| 24 machines, `shift-peak` while it refuses: before | 0.69 | 1.06 | 11.63 | 16.00 |
| After, with [remote handoffs](remote-handoffs.md) | 0.50 | 0.75 | 9.98 | 15.50 |

Members pay for a further buffer with each packet, and on the EPYC that took back all the gain. We kept both changes because the root and the hubs are where work is serial.

Prefetching alone, measured later in pairs, [saves the root a tenth or more](processor-time.md#prefetching-stays).

## Wrong guesses
We expected the root to become three times cheaper. The prefetches themselves now take an eighth of its time, we think for walks of a virtual machine's page tables. The rest is spread thinly over encoding and decoding.
And a cheaper root did not end the collapse: [the tour was the limit](remote-handoffs.md#the-problem).
