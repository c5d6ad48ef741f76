# 1760. A restore over several handles finishes without its large collections

**Status:** fixed

**Found by.** A tester of the fix of [1555](1555-own-restore-writes-keys-before-tokens.md), by reading, and then with a program that followed the changelog.

**How it showed.** A program gives a backup's pages to two `Restore`s, calls `end_tokens` on each, and `finish` on one. That succeeds. A queue of 5,000 items is then empty, and a token gets `PartlyRestored`. By reading, 370d2925 lost such collections too.

**Cause.** Roots and tokens' results wait in the memory of their handle for its `finish`. The cluster listed only the keys that wait for `end_tokens`.

**Fix.** It also lists one root and one receipt of each handle, and `finish` fails unless it has those (`backup/restore.rs`). The changelog no longer offers the split.

**Options.** If `end_tokens` wrote them, an abort could leave a root without its parts, or a result without its writes.

**Cost.** Up to four more transactions in a restore. The check goes by samples: a handle that is given another's first key, root and receipt is taken to have the rest.

**Test.** `a_restore_does_not_finish_without_the_collections_or_results_that_another_handle_has` in `crates/harbor/tests/library/backups.rs`.
