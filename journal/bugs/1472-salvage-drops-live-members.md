# 1472. A salvage with one lost write drops a sorted set's live members

**Status:** fixed

**Found by.** A tester of the fix of [1091](1091-salvage-brings-back-popped-members.md), on real processes at 85da50a6. It came with that fix.

**How it shows.** One record of a lone node's log was damaged at random, nearly 1,000 times. Four salvages lacked 11 or 12 older members with neighbouring scores, though their names were left. None did before that fix. They did name the set as damaged.

**Cause.** A name counts as stale if a leaf whose fences cover its score lacks it. But a sorted set's leaves store no fences, so every leaf covered every score.

**Fix.** The mending first gives each leaf the bounds of its place in the tree, if all counts on the way agree. Any other leaf covers only what lies between its own entries.

**Test.** `members_whose_leaf_by_score_is_lost_are_kept_by_their_names` in `crates/harbor/src/tree/mending/tests/mod.rs`.

**Cost.** Popped members near a lost write come back more often than with the bug, as 1091 describes.

**Since then** [checksums](../salvage-by-checksums.md) have replaced this fix, and its cost.
