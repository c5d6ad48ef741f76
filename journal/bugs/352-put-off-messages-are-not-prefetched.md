# 352. A request that the root has put off costs it over twice as much

**Status:** fixed

**Found by.** Looking for what had changed at the root since 86b2857, which does not have it. It came with a5ddb8e7, which bounds a poll by its objects.

**How it showed.** As [bug 351](351-counting-spreads.md) did. Nearly every request of a run that had fallen behind was put off.

**Cause.** A message's objects were prefetched as it arrived. If it was put off, they had left the cache by its turn, and were missed one after another. Once one message waits, all later ones do.

**Fix.** A vertex prefetches for such messages when their time comes, and not before. [The journal](../cliff.md#a-backlog-loses-its-prefetching) has the figures.

**Test.** `a_request_that_was_put_off_costs_the_root_little_more` in `crates/core/src/directory/vertex/tests.rs` fails without the fix. It is a timing, so it runs only with `--ignored`.

**Cost.** None.
