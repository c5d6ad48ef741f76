# 890. A full cluster refuses to change a score in a large sorted set

**Status:** fixed

**Found by.** A tester of Redis commands.

**How it shows.** Just over the limit, `ZADD XX` and `ZINCRBY` that move members to the high end get `-OOM`, though they add nothing. Over the ceiling, so may an `LMOVE` within one large list.

**Cause.** The move splits a leaf, and `body/bookkeeping.rs` counts the new part's name, its header and its parent's entry as data.

**Fix.** Of a part, only the entries of a leaf are data (`tree::item_bytes`). Its name, header and fences, and all inner nodes, are bookkeeping. Items count like plain keys, so a merge makes no room for new ones.

**Elsewhere.** A queue's end with one tiny item was taken for a tally, by its size. That guess is gone.

**Test.** `a_full_cluster_changes_scores_in_a_large_sorted_set` in `crates/redis/tests/redis/open_bugs.rs`.

**Cost.** Moves can grow a tree in a full cluster. Its items bound that, since no leaf is empty.
