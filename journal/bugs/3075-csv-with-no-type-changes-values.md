# 3075. With no type, CSV turns `7.10` into 7.1, and one key into two rows

**Status:** fixed

**Found by.** A tester of users' daily work, with a script.

**How it showed.** A table's own export, in a cluster that lacked the table, turned texts of digits into numbers. In a table that CSV files filled, `12` was a text on one day and an integer on the next.

**Cause.** Each file was judged alone, and `7.10` was taken for plainly a number. The export added `$exact` by a type that the file does not carry.

**Fix.** A column in which a number would lose a last zero is text. Keys are read as the table's first and last are. An export gives `$exact` to each row that a cluster without the type would misread, so more rows have it. [The design](../records.md#csv) has the other options.

**Test.** `bug_3075_with_no_type_no_digit_is_lost_and_a_key_stays_one_row` in `crates/cli/tests/operate/data/files.rs`, and `csv_gives_the_same_data_with_the_types_and_without`.
