# 3077. Ordinary files of Excel and pandas are refused, and one with spaces is misread

**Status:** fixed

**Found by.** A tester of users' daily work, with a script.

**How it showed.** Excel's dates, `71,00` for an integer, `2,5` with tabs, a `.txt` file and pandas' unnamed index were all refused. `A, "B7"` stored the quotes.

**Cause.** Cells went to the type as they were written, and that takes only JSON's spellings. Spaces were trimmed after quotes had been parsed.

**Fix.** `spelling.rs` reads numbers and dates, and refuses those with two readings. Padding goes before the parse. A file that does not begin as JSON does is CSV. An unnamed first column that only counts the rows is left out, and any other needs `--skip ""` or `--key ""`.

**Test.** `bug_3077_a_row_is_the_same_however_a_spreadsheet_spells_it` in `crates/cli/tests/operate/data/files.rs`.
