# 1220. An election can take minutes if only ill-ranked nodes reach a majority

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 79](79-no-leader-for-minutes.md) left.

**How it shows.** In a large cluster whose links have failed so that only a few nodes reach a majority, nothing serves until one of those campaigns.

**Cause.** Nodes campaign in the order of their rank. One skips the wait only for those before it that are dead, and not for those that cannot win.

**Proposed fix.** Let a node that has failed to reach a majority say so to those behind it.

**Test.** `the_last_in_line_is_soon_elected_if_only_it_reaches_a_majority` in `crates/sim/tests/weak_spots.rs` is expected to fail. With 127 nodes, the lease runs out first.
