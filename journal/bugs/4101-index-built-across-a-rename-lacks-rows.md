# 4101. An index that is built across a `RENAME` lacks rows

**Status:** fixed

**Found by.** A tester of large collections, at 4d2deb90.

**How it showed.** A table was renamed and renamed back during `build_indexes`. The index became ready with 5,000 of 6,000 rows.

**Cause.** The step that fills a page did nothing while the table was away, and did not say so. The next step found the same build again, and went on.

**Fix.** The step says so, and the build begins again. An index that was left so must be dropped and built again.

**Test.** `bug_4101_an_index_that_is_built_across_a_rename_has_every_row` in `crates/redis/tests/redis/records.rs` has the table away for each step in turn.
