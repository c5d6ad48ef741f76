# 889. The note of a removal does not follow the writes

**Status:** fixed

**Found by.** A tester of earlier leads.

**How it shows.** A pop that `or_else` has undone still lets its transaction add data to a full cluster, up to the ceiling. And a worker that pops, meets an expired key, confirms and notes a lease gets `OutOfMemory`.

**Cause.** `Tx::rollback_to` does not restore `RunHandle::removes`. `take_excuse` clears it for a confirmation, whose record has none of the body's writes.

**Fix.** A `Savepoint` has the note, and every rollback restores it. A confirmation sets it aside while its own record is made.

**Elsewhere.** Python's `or_else` uses the same savepoints. The Redis layer keeps its note in its layers of writes, which was right.

**Test.** `a_pop_that_was_undone_excuses_nothing` and `a_pop_still_excuses_a_worker_that_has_confirmed` in `crates/harbor/tests/library/open_bugs/memory.rs`.

**Cost.** None.
