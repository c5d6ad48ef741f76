# Streams

**Decision.** A stream is one ordered set of records: its entries, groups, consumers and pending entries. The recent ones lie in its key's object, and the older ones in a ranked tree.
So adding, delivering and acknowledging touch one object, as `INCR` does. A *spill* moves records to the tree, in a transaction of its own. The protocol knows nothing of this. The code is in `crates/harbor/src/tree/stream/`.

## How we know
- A model test runs random operations, with spills that come late or never.
