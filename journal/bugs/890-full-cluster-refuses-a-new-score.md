# 890. A full cluster refuses to change a score in a large sorted set

**Status:** open

**Found by.** A tester of Redis commands.

**How it shows.** Just over the limit, `ZADD XX` and `ZINCRBY` that move members to the high end get `-OOM`, though they add nothing. Over the ceiling, so may an `LMOVE` within one large list.

**Cause,** by reading. The move splits a leaf, and `body/bookkeeping.rs` counts the new part's name, its header and its parent's entry as data.

**Proposed fix,** not tried. Count a collection's growth by its entries, and the tree's own bytes as bookkeeping.

**Test.** `a_full_cluster_changes_scores_in_a_large_sorted_set` in `crates/redis/tests/redis/open_bugs.rs`.
