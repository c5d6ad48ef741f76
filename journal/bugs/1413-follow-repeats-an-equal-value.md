# 1413. `follow` gives an equal value again

**Status:** fixed

**Found by.** A tester of clients, on real processes at 181be7a7.

**How it shows.** The library stores 5, and a Redis client sends `SET tide 5`. A follower gets 5 twice.

**Cause.** `Follow::ask` compares the stored kind and bytes, and the kinds differ.

**Fix.** If only the kind of a string has changed, the follower reads it in both, and compares the values. So an untyped reader, for which 5 has become `"5"`, is still told.

**Test.** `a_follower_is_not_given_the_same_number_in_another_form` in `crates/harbor/tests/library/weak_spots.rs`.

**Cost.** None.
