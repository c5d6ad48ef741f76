# 3141. One crash in the first spreading makes most keys wait for a rebuild

**Status:** open

**Found by.** A tester of large data, on real processes.

**How it shows.** Six nodes pass `spread_mb`, and their one home is killed as the tables begin to move. 32 of the 48 shards were rebuilt from the log, where the manual allows 2/N. The share grows with the number of nodes. Nothing is lost.

**Cause.** One view replaces the warm standby of nearly every shard (`views/placement/spread.rs`). The old standby drops its tables as that view goes live, before any new one has a copy.

**Proposed fix,** not tried. Have the old standby keep its tables, and follow the home, until the new one is warm. Or move only 2/N of the shards in each view.

**Test.** `bug_3141_one_crash_in_the_first_spreading_leaves_most_shards_a_warm_copy` in `crates/sim/tests/open_bugs/spreading.rs` is expected to fail.
