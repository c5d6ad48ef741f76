# 3074. Plain keys in CSV are read by the first key's type

**Status:** fixed

**Found by.** A tester of users' daily work, with a script.

**How it showed.** With `int` shared for `crane:lifts:`, the texts `0070` and `+4722334455` under other keys of `crane:` came back as numbers.

**Cause.** The import looked up one type for the file, and the export had chosen the rows for `$exact` by another.

**Fix.** Each row is read by the type of its own key, in the import and in the export's trial.

**Test.** `csv_gives_the_same_data_with_the_types_and_without` in `crates/cli/tests/operate/data/round_trips.rs`.
