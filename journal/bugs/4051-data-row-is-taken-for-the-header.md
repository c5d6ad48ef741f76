# 4051. A row of data is taken for a CSV file's header

**Status:** fixed

**Found by.** A tester of this round's fixes to streams and loads, on real processes. No release had it.

**How it showed.** With no type, a cell `ID` or `lost; key; found` in the first 20 rows made its row the header, and the rows above were dropped in silence. An export of counters whose last key was `total` was refused.

**Cause.** The fix of 3076 ranked rows by their names alone.

**Fix.** An earlier row that fits all others, and is as full, stays the header if it has one of the given names, has another delimiter, or the later row holds a number. Otherwise the file is refused as ambiguous. A file that begins as an export does has no row of totals.

**Test.** `bug_4051_a_row_of_data_is_not_taken_for_the_header` in `crates/cli/tests/operate/data/files.rs`.
