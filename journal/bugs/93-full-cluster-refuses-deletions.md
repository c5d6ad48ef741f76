# 93. A full cluster refuses deletions, and scripts that only read

**Status:** open

**How it showed.** At `memory_limit_mb`, most `SREM`s and `HDEL`s of a large collection got `-OOM`. So did a new script that only reads or deletes, `EXPIRE`, and `WATCH` of a missing key.

**Cause.** The limit refuses whatever makes its objects larger. A collection's tally, a script's text, an expiry and a placeholder all do.

**Tried.** Nothing yet. Let a run say how many of its bytes are such bookkeeping, and let those pass. Run a script without storing it.

**Test.** `a_full_cluster_refuses_nothing_that_adds_no_data` in `crates/redis/tests/redis/limits.rs`, expected to fail.

**Cost.** None known.

**Known issue.** At its memory limit a cluster may refuse `SREM`, `HDEL`, `EXPIRE`, `WATCH` and new scripts. `DEL` and `FLUSHALL` always work.
