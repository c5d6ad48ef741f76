# 4041. A CSV file's layout is taken for data

**Status:** fixed

**Found by.** A tester of users' daily work, who saw each once.

**How it showed.** A header that was repeated in a file with no type became a row, and so did a row of totals. `A,"B7` on the last line was stored with its line end. If every column was a field, the first became the key in silence.

**Cause.** Each was a guess where the file has two readings, or a check that looked only at rows of several lines.

**Fix.** Each is refused, with its line and what to do.

**Test.** `bug_3076_with_no_type_the_header_is_found_by_its_key_or_not_at_all` and `bug_3073_what_has_two_readings_is_refused_with_both` in `crates/cli/tests/operate/data/files.rs`.
