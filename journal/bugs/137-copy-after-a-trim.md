# 137. After a long trim, `COPY` of a sorted set runs past the time limit

**Status:** fixed

**Found by.** A tester of the fixes for large data, attacking that of bug 96.

**How it showed.** `COPY` of 480,000 members of 7 bytes took 0.2 s. After a trim of 1,000 it failed, having held the set for 5 s. `ZRANGESTORE` of all of it failed alike.

**Cause.** A set with stale names is copied by its members, and those were inserted one at a time: two descents and two rewritten paths for each.

**Fix.** `RawMap::fill` sorts the entries, and appends 16 kB of them at a time. `ZRANGESTORE`, `ZUNIONSTORE`, `ZINTERSTORE` and `ZDIFFSTORE` take the same way.

**Test.** `a_sorted_set_of_many_members_is_stored_and_copied_after_a_long_trim` in `crates/redis/tests/redis/limits.rs` failed before, at its `ZUNIONSTORE` already. `a_set_that_is_filled_at_once_has_what_inserts_would_give` in `crates/harbor/src/tree/tests.rs` compares with a model.
In the reproduction that `COPY` now takes 0.5 to 0.6 s.

**Review.** A tester compared 98 stored sets with Redis's, and about 44,000 commands under 22 faults. They differed only at limits of size, and on a few odd arguments.

**Cost.** The sorted entries take memory beside the members, until the set is stored. No format changes.
