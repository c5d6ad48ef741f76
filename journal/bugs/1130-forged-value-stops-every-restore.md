# 1130. One well-formed value of a guest stops every restore

**Status:** fixed

**Found by.** The developer of [the checks on guests' writes](../bad-objects.md), by asking what a sound bucket could still do.

**How it showed.** In a test, a backup with one such entry could not be restored. The restore failed with `TooLarge` each time, after it had shut clients out.

**Cause.** A restore rewrites two kinds of value, and took them to be as the library writes them. It pads a collection's root, and stamps each receipt of a list that it merges. A forged one that filled its object then no longer fitted.

**Fix.** A root keeps its length. Lists with over 1,024 receipts between them are not merged, like those that cannot be read, and the backup's is written. Sound tokens share four million lists, so no cluster has the memory for that many.

**Elsewhere.** A page of the garbage list is rewritten too, and only shrinks. One token's result gets a stamp only in place of one that an equal result had.

**Test.** `no_value_that_a_guest_can_store_outgrows_its_object_in_a_restore` in `crates/harbor/tests/library/backups.rs` failed before, for each of the two.

**Cost.** None.
