# 3002. An import gives its expiry to a collection that exists

**Status:** fixed

**Found by.** A tester of tables and one of users' daily work, each with a script.

**How it showed.** One row with `expires` was imported into a table of 1,000 rows, with no `--overwrite`. Two seconds later the table was gone. An old export of a list that had since been made to persist deleted it at once.

**Cause.** The first line's `expires` was taken for the collection's, and a last transaction wrote it to the root, whoever had made that. On other lines it was ignored.

**Fix.** Only the transaction that makes a collection gives it the file's expiry, so a run that is cut short leaves it too. One that exists keeps its own, even with `--overwrite`, and the import says so. A queue that is overwritten is made anew. All lines of a collection must have the same `expires`: a file in which they differ was taken before, and is now refused.

**Test.** `bug_3002_only_a_collection_that_an_import_makes_gets_its_expiry` in `crates/harbor/src/records/tests.rs`.
