# 1012. After a long range is removed, two members are too large for `ZRANDMEMBER`

**Status:** fixed

**Found by.** A tester of the clients' collections and buffers.

**How it shows.** `ZREMRANGEBYRANK` leaves 2 of 4,000 members of 20 kB. `ZRANDMEMBER` with a count of 100 is then over a size limit, until the collector has run. So was a `ZSCAN`, once.

**Cause.** `is_cheaper_whole` in `keyspace/fields.rs` takes half of the tree's entries for the number of members, and so counts stale names. `sample` then draws for 128 rounds, and reads their leaves.

**Fix.** `ZRANDMEMBER` draws ranks, and fetches those with one trip for each level (`RawMap::at_ranks`). It reads no name, and is exactly even.

**Elsewhere.** `ZSCAN` must go by names, stale or not. Its `COUNT` bounds what it reads.

**Test.** `members_are_drawn_from_what_is_left_after_a_long_range_was_removed` in `crates/redis/tests/redis/open_bugs.rs`. Also `members_are_drawn_evenly_from_a_large_sorted_set`.

**Cost.** None.
