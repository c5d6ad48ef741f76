# 855. Small objects take a guest far past the memory ceiling

**Status:** fixed

**Found by.** A tester of the guards.

**How it showed.** A guest that stored objects of three bytes added 200 MB beyond the ceiling, and had not been stopped. The promise is 128 MB.

**Cause.** `check_record` in `hub/guests/filter.rs` counts the values' lengths. The memory limit counts 12 bytes more for each object.

**Fix.** `AddedBytes` weighs each object twice: with the 12 bytes that the limit counts, and with 160 for a home's process. Neither sum may pass 128 MB. With one weight alone, a guest could trade small objects for large ones, or the reverse, and pass the other.

**Test.** `small_objects_take_a_guest_no_further_past_the_ceiling_than_large_ones` in `crates/sim/tests/guest_bounds.rs`.

**Cost.** None below the ceiling.
