# 1555. A program's own restore, if aborted, can leave writes without their tokens

**Status:** fixed

**Found by.** A second reader, in what the fix of [1309](1309-aborted-restore-leaves-tokens-without-writes.md) left.

**How it shows.** A program passes a backup's pages to `Restore::write`, and the restore is aborted. A key has been written, and its token has not. A repeat with that token is applied again. `harbor restore` and `Restore::load` are not affected.

**Cause.** The caller chooses the order of the pages, so the tokens need not come first.

**Fix.** `Restore::write` writes tokens at once, and keeps all other keys in a nameless file until `finish`, or until the program calls `end_tokens` (`backup/held_back.rs`). `Restore::load` calls that after its first pass.
A program that spread its pages over several `Restore`s would now lose keys unseen. So the cluster lists one key of each file, and `finish` fails while any of those is unwritten. That [missed roots and results](1760-split-restore-loses-collections.md).

**Options.** A backup that gives its tokens first helps neither old files nor a program that reorders pages: the abort may come before the token that would be refused. Keys that wait in the cluster would double its memory.

**Cost.** Such a restore needs room for its keys in the node's data directory, and one more transaction for each page. An abort before `finish` leaves none of its keys. Six tests that need keys in mid-restore now call `end_tokens`.

**Test.** `a_programs_own_restore_leaves_no_write_without_its_token_whenever_it_is_aborted` and `a_restore_does_not_finish_without_the_keys_that_another_handle_has_held_back` in `crates/harbor/tests/library/backups.rs`.
