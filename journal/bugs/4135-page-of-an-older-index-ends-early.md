# 4135. A page of an index in the order of text ends early

**Status:** fixed

**Found by.** A tester of tables, at 54d25a59. 4d2deb90 has it too.

**How it showed.** Between the upgrade and `build_indexes`, the page after a row of 12:00:00 was empty, though there was one of 12:00:00.5.

**Cause.** Such an index [refuses a query that meets a misplaced value](../order-of-times.md), but the row given to `after` was not looked at.

**Fix.** That row counts as a bound. It may cost one more leaf, only while the index is in doubt.

**Test.** `bug_4135_an_index_in_the_order_of_text_refuses_a_page_after_a_time` in `crates/harbor/src/tree/table/tests.rs`.
