# 2260. An archive lacks the moments in a flush, though clients wrote in them

**Status:** open

**Found by.** [The check of the promises](../promise-checks.md#with-handovers-spreading-and-streams), by reading, and then on three nodes.

**How it shows.** A client counts in database 1 while `FLUSHDB` empties database 0. A restore `--to` a time after ten acknowledged steps has none of them. It prints the earlier moment that it has reached, and the runbook says so.
But it is not refused, and the stretch is as long as the flush: minutes, with large data. By reading, the same holds during a restore of one prefix, and for the latest state if the cluster is lost in either.
No moment after the end lacks anything.

**Cause.** `serves_clients` in `crates/harbor/src/backup/archive/replay.rs` is from when nobody could write beside such a marker.

**Proposed fix,** not tried. For a flush, leave out the keys that its marker has deleted, and their collections, as a salvage does. For a prefix, skip the patches of its keys and of the restore's parts.

**Test.** None.
