# 1073. One listing takes tens of seconds, and holds all writers up again and again

**Status:** open

**Found by.** A tester of [the rule of one time](../one-time.md), which caused it.

**How it shows.** Twelve workers run bodies of 3 to 4.5 s on keys with short lifetimes. One `DBSIZE` takes 31 to 45 s, where 370d2925 took 3 s. A writer of another key waits 6 to 18 s in all, though never over 4 s at a time.
A guest with 20,000 writes in flight may also wait over 40 s for a snapshot. No answer is wrong.

**Cause,** by reading. `Hush::keep_up` is called only after a sweep. The hush runs out while the sweep waits for a slow body, others begin, and the next round meets the same. A sweep also queues for a place behind hushed transactions. Nothing bounds the rounds.

**Proposed fix,** not tried. Keep the hush up throughout a sweep, and give sweeps places of their own. That is not enough for bodies that outlast the longest hush.

**Test.** `one_listing_beside_slow_bodies_holds_a_writer_up_for_four_seconds_at_most` in `crates/harbor/tests/library/one_time.rs` is expected to fail.
