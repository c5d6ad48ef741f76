# 183. A full cluster refuses an `HSET` that shrinks an overfull hash, if an early field grows

**Status:** open

**Found by.** A tester of the fix of [bug 131](131-watch-loop-that-makes-a-collection-large.md).

**How it showed.** A `WATCH` loop had left a hash overfull, and the cluster was full. An `HSET` of several fields got `-OOM`, though the whole of it made the hash smaller.

**Cause.** The first field that grows splits the root, and the new parts count as data.

**Tried.** Nothing yet. The split could wait for the end of the command.

**Test.** `nor_by_a_command_that_first_adds_something_and_then_removes_more` in `crates/harbor/src/tree/tests.rs` is expected to fail.

**Review.** None yet.

**Cost.** None.

**Known issue.** At the memory limit, an `HSET` of several fields may get `-OOM` though it adds nothing in all, if a `WATCH` loop has just filled that hash. Put the fields that shrink first.
