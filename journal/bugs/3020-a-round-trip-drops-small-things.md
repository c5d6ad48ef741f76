# 3020. An export and its import drop a row of blanks, an empty stream, a last id and an expiry

**Status:** fixed

**Found by.** A tester of tables and one of users' daily work, each with a script.

**How it showed.** By CSV, the row of the key `" "` with no value was skipped as an empty row, and a table lost its expiry. An empty stream was not exported, and one whose last entry had been deleted gave that id out again.

**Cause.** The export judged whether a row comes back by a part of the import's code, and not by all. It had no line for a stream itself. A CSV file's table was opened before any row had said when it expires.

**Fix.** The export reads each row back through the import's own function. Under an export's header a key of spaces makes a row, so older files give it too. A stream that has no entry with its last id gets a line with `last_id`, which format 31 cannot import. A table takes its expiry from its first row.

**Test.** The two seeded tests in `crates/cli/tests/operate/data/round_trips.rs`, and `bug_3020_a_row_of_blanks_in_an_export_of_format_31_is_a_row`.
