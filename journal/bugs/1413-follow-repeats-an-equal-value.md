# 1413. `follow` gives an equal value again

**Status:** open

**Found by.** A tester of clients, on real processes at 181be7a7.

**How it shows.** The library stores 5, and a Redis client sends `SET tide 5`. A follower gets 5 twice.

**Cause.** `Follow::ask` compares the stored kind and bytes, and the kinds differ.

**Proposed fix,** not tried. Compare the values as they were read. An untyped reader does see a difference.

**Test.** `a_follower_is_not_given_the_same_number_in_another_form` in `crates/harbor/tests/library/weak_spots.rs` is expected to fail.
