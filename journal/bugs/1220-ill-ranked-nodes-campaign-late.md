# 1220. An election can take minutes if only ill-ranked nodes reach a majority

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. It is what [bug 79](79-no-leader-for-minutes.md) left.

**How it shows.** In a large cluster whose links have failed so that only a few nodes reach a majority, nothing serves until one of those campaigns.

**Cause.** Nodes campaign in the order of their rank. One skips the wait only for those before it that are dead, and not for those that cannot win.

**Fix.** A candidate whose campaigns find no majority, and nobody new, names three of those that it misses to each node that has answered. One that reaches most of the three stands within a timeout or so (`views/lookout.rs`).
To say only that one has failed was not built: the turn would still pass down the line, node by node.

**Test.** `the_last_in_line_is_soon_elected_if_only_it_reaches_a_majority` in `crates/sim/tests/weak_spots.rs`, with only its mark removed.

**Cost.** While there is no majority, each node makes three more calls for each campaign that it hears. A node that no candidate reaches still waits for its turn, or for [the lookout](79-no-leader-for-minutes.md).
