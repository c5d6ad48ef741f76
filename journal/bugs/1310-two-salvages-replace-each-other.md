# 1310. Of two salvages to one name, the later replaces the earlier

**Status:** fixed

**Found by.** A tester of the operator's tools, by reading, at 370d2925.

**How it showed.** Only in its test. Both reported success, and the first one's file was gone, though a salvage promises to replace nothing.

**Cause.** `Draft::create_new` looked for the file only as the draft began.

**Fix.** It looks again before the rename, once it has deleted the earlier drafts. Each of those has by then taken the name, or never can. That needs no `RENAME_NOREPLACE`, which some file systems lack.

**Elsewhere.** `save-tables` uses the same code. A file that another kind of program makes between that look and the rename is still replaced.

**Test.** `of_two_drafts_for_one_new_file_the_second_to_end_is_refused` in `crates/harbor/src/backup/draft.rs` fails without the second look.

**Cost.** One `lstat`.
