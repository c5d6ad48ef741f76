# 4212. A hub that keeps standing still takes up to 20 s to hand over

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it.

**How it shows.** A hub stands still for a third of each second. In the simulator it kept its roles for 13 s, and everybody waited with it. The promise was a few seconds. When [the fix](../slow-holders.md#a-node-that-keeps-standing-still) made such a hub hand over at all, the promise was weakened to 20 s.

**Cause.** It is judged by its mean lag over four periods of 4 s, so that one spell of stalls ends no view.

**Proposed fix,** not tried. Count stalls apart from lag, and judge a node slow after a few that its peers did not share. The options in that page were rejected for ending views on rented hosts, and this may be too.

**Test.** `bug_4212_a_hub_that_keeps_standing_still_hands_over_within_a_few_seconds` in `crates/sim/tests/open_bugs/older.rs` is expected to fail.
