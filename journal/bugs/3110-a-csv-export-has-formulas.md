# 3110. Users' text in a CSV export can be a formula

**Status:** fixed

**Found by.** A tester of users' daily work, with a script.

**How it showed.** The keys of a stored `dict` became headings with no guard. `+1-555-0100` and `-2-3` had none either. No spreadsheet was tried.

**Cause.** Headings did not pass the guard, and it took digits with dashes for a number.

**Fix.** Records with such a name go in one column, as JSON. Only a plain number has no guard, and a space before a formula does not hide it. A cell with a semicolon or a tab has quotes. In exports of format 31 an apostrophe before `+1-555` is text, so the new guards are taken off only in a row with `$exact`, which such rows get.

**Test.** `bug_3110_no_text_of_a_csv_export_begins_a_cell_as_a_formula` in `crates/cli/tests/operate/data/files.rs`.
