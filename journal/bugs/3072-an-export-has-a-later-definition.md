# 3072. An export has a table's rows from one state, and its definition from a later one

**Status:** fixed

**Found by.** A tester of tables and one of users' daily work, each with a script.

**How it showed.** A table that was deleted during an export was written with no index and no type. One that gained a unique index was written with that and an earlier duplicate, and could not be imported.

**Cause.** Definitions and shared types were read by transactions after the snapshot.

**Fix.** The export keeps the roots and `harbor:types` as the snapshot passes them. An index that is still being built is left out if the rows do not fit it. Whether a name is a table's, for CSV, is told by the snapshot too.

**Test.** `bug_3072_an_export_has_the_definition_and_the_types_of_its_snapshot` and `an_export_leaves_out_an_unfinished_index_that_its_rows_do_not_fit` in `crates/harbor/src/records/tests.rs`.
