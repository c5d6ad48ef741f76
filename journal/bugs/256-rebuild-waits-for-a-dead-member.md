# 256. Beside busy links, a rebuild waits 13 s for a member that has died

**Status:** open

**Found by.** A random run: seed 23021058 of `--stand-ins`, at c8db1723. That seed passes at 32882645, but the rule at fault is older.

**How it showed.** "The majority stands still", on nine nodes, while shard 2 of 3 was being rebuilt. No transaction ended for 9.3 s, where the judge allows 8.
With that limit lifted, the rebuild ends by itself in the same view, and the run passes every other check. No data is lost.

**Cause.** The root deals a batch to just k members, with no spare, by the reports from the start of the view. It dealt epochs 648 to 650 to nodes 3 and 4, but node 4 had died since its report. Nobody tells the root that such a fetch is lost.
It asks again after two timeouts, but any busy link puts that off, for [up to 32 more](../large-values.md) (`Fetcher::note_headway` in `log/recovery/fetcher.rs`). In a live view that includes traffic that has nothing to do with the rebuild.
The seed's window of 2,322 bytes kept links busy throughout. With the usual limits, 3 MB of writes to another shard every 300 ms do the same: a rebuild of 0.3 s takes 13.8 s if a member dies, and 1.2 s without those writes.

**Tried.** Nothing was built. A shorter wait would ask again for large batches that are still on their way, and three such repeats end the view.
A hub could tell the root of a member whose stream is broken or silent, so that its batches are dealt to others, as for [a slow reader](207-slow-reader-paces-a-rebuild.md). That must also cover a member that dies after it was asked, and one that restarts at once.

**Test.** `a_rebuild_beside_busy_links_does_not_wait_long_for_a_member_that_has_died` in `crates/sim/tests/log/rebuilding.rs` is expected to fail. That the rebuild ends, and gives the right value, must hold even now.

**Review.** There is no fix. It was not run on real nodes.

**Cost.** None.

**Known issue.** If a member dies or restarts while a shard is rebuilt from the log, and large values keep any link busy, the rebuild may pause for about 13 s (some 34 times `suspect_after_ms`), and perhaps more than once. Transactions that need that shard wait, and they may be all. It goes on by itself, and no data is lost. Restart no node during a rebuild, or pause the large writes.
