# 3053. A unique index takes duplicates after its builder has died

**Status:** fixed

**Found by.** A tester of tables, at 4d2deb90.

**How it showed.** The builder was killed. A handle that declared the index then stored the value of an older row a second time.

**Cause.** A write asked only whether the index was listed. One that is being built lacks the older rows.

**Fix.** A handle that declares a unique index stores rows only while that is ready. So such a program cannot store rows during the first build, as it could not before it. It may now remove rows at any time.

**Test.** `bug_3053_a_unique_index_that_is_not_ready_takes_no_row_from_its_declarer` in `crates/harbor/src/tree/table/tests.rs`.
