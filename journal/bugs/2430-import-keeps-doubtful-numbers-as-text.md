# 2430. With no type to go by, an import stores some numbers of a column as text

**Status:** fixed

**Found by.** Importing one small file in 77 of the forms in which spreadsheets save it. No release had it.

**How it showed.** In a file with semicolons, a column of `12` and `1.400` was reported as read as numbers, and the second cell was stored as the text `"1.400"`. A column of `2,5` was text, though the manual calls that a number. So was one with `1.2505E+03`.

**Cause.** A cell that can be read in two ways was left as text, for the row's type to refuse. A type that is inferred refuses nothing. And the inference knew of no decimal comma.

**Fix.** The sheet itself refuses such a cell, and says how to write either meaning. The inference goes by the file's decimal mark, and takes an exponent after a fraction.

**Test.** `bug_2430_a_column_with_no_type_has_the_numbers_of_its_file_and_none_that_is_in_doubt` in `crates/cli/tests/operate/data.rs`.
