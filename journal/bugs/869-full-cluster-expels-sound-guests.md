# 869. A full cluster expels guests that add nothing

**Status:** open

**Found by.** A tester of the guards.

**How it shows.** At the ceiling, a guest moves 128 MB from key to key. After that each move hangs and ends as `Unknown`, while the hub expels the guest hundreds of times a second. Another guest's `Map::remove` fares the same.

**Cause,** by reading. `check_record` in `hub/guests/filter.rs` adds up what each object grows by, ignores what others shrink by, and has one sum for all guests. The guest goes by the net growth, and so sends the record again.

**Proposed fix,** not tried. Charge a record's net growth when it is accepted, and refuse with `OutOfMemory` in place of a breach.

**Test.** `a_guest_may_move_data_in_a_full_cluster_for_as_long_as_it_likes` in `crates/sim/tests/open_bugs.rs`.
