# 889. The note of a removal does not follow the writes

**Status:** open

**Found by.** A tester of earlier leads.

**How it shows.** A pop that `or_else` has undone still lets its transaction add data to a full cluster, up to the ceiling. And a worker that pops, meets an expired key, confirms and notes a lease gets `OutOfMemory`.

**Cause,** by reading. `Tx::rollback_to` does not restore `RunHandle::removes`. `take_excuse` clears it for a confirmation, whose record has none of the body's writes.

**Proposed fix,** not tried. Keep the note in `Savepoint`, and use it up only with the writes that earned it.

**Test.** `a_pop_that_was_undone_excuses_nothing` and `a_pop_still_excuses_a_worker_that_has_confirmed` in `crates/harbor/tests/library/open_bugs/memory.rs`.
