# 855. Small objects take a guest far past the memory ceiling

**Status:** open

**Found by.** A tester of the guards.

**How it shows.** A guest that stored objects of three bytes added 200 MB beyond the ceiling, and had not been stopped. The promise is 128 MB.

**Cause,** by reading. `check_record` in `hub/guests/filter.rs` counts the values' lengths. The memory limit counts 12 bytes more for each object.

**Proposed fix,** not tried. Count the overdraft by the limit's own weight.

**Test.** `small_objects_take_a_guest_no_further_past_the_ceiling_than_large_ones` in `crates/sim/tests/open_bugs.rs`. Its guest is a sound one, which trades a large value for many small ones. So `send_record` needs the same weight.
