# 3076. A title, or a heading with a comma, misleads the reader of CSV

**Status:** fixed

**Found by.** A tester of users' daily work, with a script.

**How it showed.** `Arrivals, week 12;;` was taken for the header. With two columns and no type, the real header was stored as a row. `id;Weight, t` was split at its comma.

**Cause.** The header and the delimiter were chosen by the shape of the rows alone.

**Fix.** The header is the row that has most of the key's and the fields' names, under any delimiter. With no such name, it is the one with `key` or `id`, or else the first. Where that leaves two candidates, the import names both and asks for `--key`.

**Test.** `bug_3076_with_no_type_the_header_is_found_by_its_key_or_not_at_all` and `bug_3077_a_row_is_the_same_however_a_spreadsheet_spells_it` in `crates/cli/tests/operate/data/files.rs`.
