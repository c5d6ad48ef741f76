# 21. An aborted restore leaves broken collections, and memory that nothing frees

**Status:** fixed

**Found by.** A reader of the Redis layer, and the outside check of the promises, and a reader of the views and the operator's commands, at 86b2857.

**How it showed.** After `restore --abort`, large collections gave wrong lengths and could not be listed. `FLUSHALL` did not give the memory back.

**Cause.** Roots and parts were written in the file's order, and an abort only removed the marker. Nothing leads to a part whose root is missing.

**Fix.** The roots of large collections are written after all else. So each key is as it was, or whole as the backup has it. An abort first stops all writes, then walks a snapshot
and deletes the parts that nothing leads to (`backup/orphans.rs`), and only then lets clients in. A restore that takes the place of another does the same.
That also frees what earlier aborts left. It does not mend a root that an earlier release wrote without its parts: delete such a key, or restore it.

**Test.** `a_restore_that_is_given_up_leaves_each_collection_whole_and_no_stray_part` in `crates/harbor/tests/library/backups.rs`.
Without the fix the queue cannot be read. None of the three reproductions shows any more.

**Review.** The files in the [races of bug 7](07-restore-joins-another.md) were saved just after 2,600 lists had been dropped, and live ones trimmed. After each round every collection was whole or missing.
After 25 such rounds and a `FLUSHALL`, no object was left.

**Cost.** An abort walks over all keys, and clients wait for that. The command keeps the roots in memory until the end. `Restore::finish` no longer serves to abort.
