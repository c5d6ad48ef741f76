# 92. Nothing expired is reclaimed while the root has no Redis port

**Status:** fixed

**Found by.** A reader of the Redis layer, at 86b2857.

**How it showed.** With a program that embeds the library as the root, 2,000 expired keys were still held after a minute.

**Cause.** The expirer belonged to the Redis listener, and worked only on the root.

**Fix.** It is now the library's sweeper (`api/sweeper.rs`), which every root runs. It begins each view at a random key, so that short views do not all sweep the same ones.

**Test.** `expired_keys_are_freed_with_no_redis_port` in `crates/harbor/tests/library/expiry.rs`.
Without the fix the key stays. The first reproduction no longer shows.

**Review.** By reading, the sweeper decides inside its transactions, so it deletes no live key. Three idle nodes with 5 million keys used 1.4% of one core in all, in a build with little optimization.
The README and the map of the code did not say that an idle cluster syncs. Now they do.

**Cost.** Every root has one more thread, and scans. So an idle cluster with no Redis port now syncs too: once a second while it has pages left, and then after a rest of 10 s, or of 2 s if anything in it will expire.
