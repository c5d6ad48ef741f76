# 1219. A partial partition can put every role and all data on the leader

**Status:** open

**Found by.** A reader of the project's records at 370d2925. [The journal](../partial-partitions.md#still-weak) lists it as a weakness.

**How it shows.** Commits pause for 3 to 10 s. If only the leader then reaches everybody, it becomes the only hub and home, and a large cluster's data may not fit in its memory.

**Cause.** Roles go only to nodes that reach all the others directly, however few those are.

**Proposed fix.** Keep enough homes for the data, and reach them by routes.

**Test.** `the_data_stays_spread_though_only_the_leader_reaches_everybody` in `crates/sim/tests/weak_spots.rs` is expected to fail.
