# 183. A full cluster refuses an `HSET` that shrinks an overfull hash, if an early field grows

**Status:** fixed

**Found by.** A tester of the fix of [bug 131](131-watch-loop-that-makes-a-collection-large.md).

**How it showed.** A `WATCH` loop had left a hash overfull, and the cluster was full. An `HSET` of several fields got `-OOM`, though the whole of it made the hash smaller.

**Cause.** The first field that grows splits the root, and the new parts count as data.

**Fix.** A job that has split a root, and is refused for memory, is tried once more with its splits put off (`Parts::is_full`). So only what it adds in all counts.
That also serves a block or a script, a list, and a collection that was not overfull before. The root may then hold twice as much as a `WATCH` loop leaves in it: 4,096 entries, or 512 KiB.
A job that passes that on its way is still refused. A split within a large collection still counts as data, which is some tens of bytes.

**Test.** `a_full_cluster_takes_what_first_grows_a_collection_beyond_its_root_and_then_shrinks_it` in `crates/redis/tests/redis/large.rs` failed before.
`a_split_that_was_put_off_is_not_made_by_a_command_that_adds_and_then_removes_more` in `crates/harbor/src/tree/tests.rs` now says that the cluster is full.

**Review.** A tester tried shrinking `HSET`s, and pushes with trims, in a full cluster of real processes. It held, and real growth is still refused.

**Cost.** In a full cluster, such a job runs twice. No format changes.
