# 131. A `WATCH` loop that makes a collection large may fail more than once

**Status:** open

**Found by.** The developer who mended bug 69.

**How it showed.** Beside a busy writer, a loop whose block took a small hash over the size at which it is split failed 3 times. The manual says once, for it used the same key each time.

**Cause.** The turn must let go of its keys to fetch the new parts. It is not [pinned](../watch.md#pinned-turns), since the collection is still small when it begins.

**Tried.** Nothing is built. To pin every turn on any collection would do, but then all such loops would go one at a time in the whole cluster, to save a few retries.
The fix to try: let a block in such a turn leave the collection in one object, and pin the next turn that finds it overfull.

**Test.** `and_if_its_own_block_makes_it_large` in `crates/sim/src/random/redis/watch_bound.rs` is expected to fail.

**Review.** Only read. An [extension](../extensions.md) could fetch the new parts, but a member may pass one up, so it gives no bound. Nor does a guess from the size of the failed block, since the next may be larger.

**Cost.** None known.

**Known issue.** A `WATCH` loop whose block makes a small collection large may fail more than once, though it uses the same keys. It still ends within its bound of 8. Let it retry.
