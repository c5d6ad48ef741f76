# 3050. Pages of a query skip rows, or never end

**Status:** fixed

**Found by.** A tester of tables, at 4d2deb90.

**How it showed.** Of 105 rows, 100 were stored before their type gained an indexed field with a default. Pages by `after` gave 15 of them. In reverse the same page came for ever. An upgrade that changes an indexed value did the same.

**Cause.** `after` took its place from the row as it had been read. The index has the row as it is stored.

**Fix.** A query reads the stored row under that key. If that still reads with the indexed values that `after` was given, the page goes on from the stored row's place. Each later page by an index reads one more row, in the same trip in Rust, and in one more in Python. A last row that is removed or rewritten between pages is [still open](4131-page-after-an-older-row-that-is-gone.md).

**Test.** `bug_3050_pages_have_each_row_once_though_an_upgrade_changes_its_indexed_value` in `crates/harbor/tests/library/tables.rs`, and `test_bug_3050_pages_have_each_row_once_whatever_it_reads_back_as` in `python/tests/test_table_order.py`.
