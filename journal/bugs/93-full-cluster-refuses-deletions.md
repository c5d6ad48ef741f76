# 93. A full cluster refuses deletions, and scripts that only read

**Status:** fixed

**Found by.** A reader of the Redis layer, and the outside check of the promises, and a reader of the views and the operator's commands, at 86b2857.

**How it showed.** At `memory_limit_mb`, most `SREM`s and `HDEL`s of a large collection got `-OOM`. So did a new script that only reads or deletes, `EXPIRE`, and `WATCH` of a missing key.

**Cause.** The limit refuses whatever makes its objects larger. A collection's tally, a script's text, an expiry and a placeholder all do.

**Fix.** A run counts the bytes of its *bookkeeping*, and the limit lets those pass (`body/bookkeeping.rs`): expiries, marks, and a collection's tallies. The data bounds all of these, and bookkeeping that goes makes no room for data.
A `WATCH` or an `EVAL` that is refused is tried once more. Its placeholders then pass too, within the quota that bounds those of read-only users, and so does the script's text, within a quota of 4 MiB a day on each node.
Beyond that quota a new script runs, and its text is not kept. At first it got `-OOM`, though a full cluster must always be able to read and delete.

**Test.** `a_full_cluster_refuses_nothing_that_adds_no_data` in `crates/redis/tests/redis/limits.rs`. Without the fix it gets `-OOM`. The three reproductions no longer show.

**Review.** A second reader broke the first fix twice. It ran a new `EVAL` without keeping its text, so `EVALSHA` said `NOSCRIPT`, as in bug 31. And data slipped past the limit without bound: `EXPIRE` made a key larger and `SET` used that room, or `SET` took the place of a `WATCH`'s placeholder.
Both are mended. The tests of both failed before: `bookkeeping_does_not_turn_into_data_in_a_full_cluster`, and what is now `a_full_cluster_runs_every_script_and_keeps_only_so_many`.
That one has changed since. It still wants 41 scripts kept, and no more. It wanted `-OOM` for the 42nd, and now wants it to run.
Another reader weighed that, by reading. Clients can send new scripts without end, so a full cluster must at last refuse one, forget an old one, or not keep the new one. The first is this bug, and the second breaks a promise already made.
The third costs least: `NOSCRIPT` asks a client to send the text again, which works. A script that is kept still has its day renewed.
A later reader let no bookkeeping pass, and saw the first test fail.
A tester ran 843 removals in a full cluster, and found [bug 136](136-full-cluster-refuses-lrem.md).

**Cost.** In a full cluster such a `WATCH` or `EVAL` takes two commits, and `EVALSHA` of a script beyond the quota gets `NOSCRIPT`, as it did when that script was refused. Each transaction's written objects are parsed once more. Bookkeeping may take a cluster a little past its limit. A token's receipt still counts as data. No format changes.
