# 93. A full cluster refuses deletions, and scripts that only read

**Status:** fixed

**How it showed.** At `memory_limit_mb`, most `SREM`s and `HDEL`s of a large collection got `-OOM`. So did a new script that only reads or deletes, `EXPIRE`, and `WATCH` of a missing key.

**Cause.** The limit refuses whatever makes its objects larger. A collection's tally, a script's text, an expiry and a placeholder all do.

**Fix.** A run counts the bytes of its *bookkeeping*, and the limit lets those pass (`body/tx.rs::bookkeeping`): the expiry and mark of a key that exists, and a collection's tallies. The data bounds all of these.
A `WATCH` or an `EVAL` that is refused is tried once more. Its placeholders then pass too, within the quota that bounds those of read-only users, and the script's text is not stored.

**Test.** `a_full_cluster_refuses_nothing_that_adds_no_data` in `crates/redis/tests/redis/limits.rs`. Without the fix it gets `-OOM`. The three reproductions no longer show.

**Cost.** In a full cluster such a `WATCH` or `EVAL` takes two commits, and `EVALSHA` of a script that was not kept gets `NOSCRIPT`. Bookkeeping may take a cluster a little past its limit. A token's receipt still counts as data. No format changes.
