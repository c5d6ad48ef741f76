# 6. Two backups to one file destroy the one that was saved

**Status:** fixed

**Found by.** A reader of the views and the operator's commands, at 86b2857.

**How it showed.** One backup stalled, and a second to the same file said "Saved". The first then went on, and the file was damaged.

**Cause.** Both opened `FILE.partial`. The second renamed it, and the first went on writing into it. A draft that was there already also kept its mode.

**Fix.** Each draft is a new file with a name of its own (`backup/draft.rs`). Before a backup replaces the file, it deletes the drafts that began before it,
so an older state never replaces a newer one. A draft is locked while it is written, and the next backup deletes those of killed commands.

**Test.** `a_stalled_backup_neither_damages_nor_replaces_a_later_one` in `crates/harbor/tests/library/backups.rs`.
`a_backup_outlives_a_change_of_view_and_the_death_of_its_node` now looks for the draft under its new name.
Without the fix the saved file is damaged. The first reproduction no longer shows.

**Review.** A second reader went through the orders in which drafts can begin and end, by reading only, and found nothing.

**Cost.** A backup must be able to list the folder of its file.
