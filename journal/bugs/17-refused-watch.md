# 17. `EXEC` runs unguarded after some refused `WATCH`es

**Status:** fixed

**Found by.** A reader of the Redis layer, at 86b2857.

**How it showed.** A pipelined `WATCH` named a reserved key, or one of 1 MiB. It was refused, the block behind it ran, and an update was lost.

**Cause.** The request was refused as it was parsed, before the connection had noted its keys as missed.

**Fix.** One place notes every `WATCH` that is refused before it runs: for its keys, for their number, before a login, or inside `ONCE`. The `EXEC` that follows gets `TRYAGAIN`.

**Test.** `no_block_runs_after_a_watch_that_was_refused_for_any_reason` in `crates/redis/tests/redis/watch.rs`. Without the fix the block runs. The reproduction no longer shows.

**Review.** Read only: a refusal behind a pipelined `EXEC`, before a good `WATCH`, and after `TRYAGAIN`. No block runs unguarded.

**Cost.** None known.
