# 3054. A table keeps the older program's type after `build_indexes`

**Status:** fixed

**Found by.** A tester of tables, at 4d2deb90.

**How it showed.** The newer struct had `OtherFields`, and an `f64` for an `f32`. Its queries were rounded, and missed their row. `TABLE.SET` took a row that it could not read.

**Cause.** A type that could not be described was treated as no type at all, both when it was stored and in a query.

**Fix.** Only a handle that names no type leaves the stored one, or goes by it.

**Test.** `bug_3054_a_table_forgets_an_older_type_for_one_that_cannot_be_described` in `crates/redis/tests/redis/records.rs`.
