# The log by origin

**Decision.** Each hub codes and logs the writes that it accepted, as soon as it closes an epoch. Homes get the same writes, and merge and apply them off the commit path.
Epochs, k + f, the watermark and [the eight points of recovery](recovery.md#why-it-is-safe) are unchanged. [Traps 22 to 36](../docs/traps.md) list what could go wrong.

## Rebuilding
Any block may hold writes to any shard, so even one shard needs the whole log decoded. The root therefore deals batches of epochs to all hubs in turn. Each decodes its batch, merges it as the homes did,
and sends each home its shard's part.
