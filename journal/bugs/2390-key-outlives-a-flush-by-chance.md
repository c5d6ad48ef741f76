# 2390. A key may outlive a flush by chance

**Status:** fixed

**Found by.** Reading [the flush](../flushing.md). It has never been seen.

**How it shows.** `FLUSHALL` or `FLUSHDB` answers `OK`, and a key from before it is still there.

**Cause.** A flush spared the keys whose marks had 32 bits of its own. A key that a Redis client watched under an older release has a random mark, and so matched once in 2³². That is once in 4,000 flushes of a million such keys.
The keys that were written during an earlier flush matched once in 2³¹, all together. And a mark that was drawn during a flush had only 32 random bits, so `WATCH` then missed a write once in 2³².

**Fix.** Each flush has a time that is later than the last one's, and a key that is written meanwhile stores it beside its envelope. Marks have no part in it, and are 64 random bits. [The design](../flushing.md#which-keys-it-spares) says why no two flushes share a time.

**Tests.** In `crates/harbor/src/api/flush/tests.rs`, `a_flush_spares_no_key_for_its_mark_and_leaves_a_new_mark_whole` and `a_flush_spares_nothing_that_the_last_did_though_they_draw_one_salt_and_the_clock_goes_back` each force one of the two collisions.
