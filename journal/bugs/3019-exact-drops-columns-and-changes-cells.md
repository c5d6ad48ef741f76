# 3019. A CSV file with `$exact` drops unknown columns, and changes cells that nobody edited

**Status:** fixed

**Found by.** A tester of users' daily work, with a script.

**How it showed.** With the heading `seal` changed to `Seal no`, `--overwrite` set every seal to `None`. A row that a spreadsheet had saved with `21` for `21.0` had its empty text turned into `None`.

**Cause.** The check for unknown columns was skipped if the file had `$exact`, as older rows may have lost fields. And a row's cells were compared with `$exact` as text, and at any difference all of it was dropped.

**Fix.** A row begins as its `$exact`, and only a cell that stands for another value replaces its field. A cell in an unknown column must be empty, or be what `$exact` has there.

**Test.** `bug_3019_only_the_cells_that_somebody_has_edited_change` in `crates/cli/tests/operate/data/files.rs`.
