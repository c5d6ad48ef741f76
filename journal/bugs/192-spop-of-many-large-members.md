# 192. `SPOP` of many large members is very slow, or refused

**Status:** fixed

**Found by.** A lead, which a developer reproduced.

**How it showed.** On one node, `SPOP` of 5,000 of 30,000 members of 1 kB took 5.8 s. `SPOP` and `SRANDMEMBER` of 130 of 1,000 members of 100 kB were over the size limit, though the reply is 13 MB.

**Cause.** There were two.
- Each removal that emptied a leaf fetched the name that a split of that leaf would need. That is a trip for each leaf, and each trip goes over all objects so far. `SREM`, `HDEL` and the library's `Map` did the same.
- A sample of an eighth or more read the whole collection, since its draws would meet most leaves anyway. That is not so if each member has a leaf to itself.

**Fix.** Only a split fetches that name (`Tree::prepare_reshape`). A sample of members of over 4 KiB is drawn, unless it is of half of them or more (`keyspace/fields.rs`).
The limits of a transaction still hold: a sample reads every leaf that it draws from, and a pop writes what is left of those.

**Test.** `removing_many_large_entries_takes_few_trips` in `crates/harbor/src/tree/tests.rs` and `many_large_members_can_be_drawn_and_popped` in `crates/redis/tests/redis/sets.rs` failed before.
The first case now takes 0.4 s, and the second is answered.

**Review.** A tester tried 8 mixes of sizes, with counts of 13 to 51%, on real processes, and all were exact. A sample of 51% of a 100 MB set is still refused as too large.

**Cost.** A sample of between an eighth and a half first draws 8 entries, to see their size. No format changes.
