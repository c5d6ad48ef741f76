# 4131. A page skips rows after an older row that has been removed or rewritten

**Status:** open

**Found by.** The fixer of [3050](3050-pages-skip-rows-or-never-end.md), by reading.

**How it shows.** An `optional` index has rows that lack its field, and read with a default. A program takes a page of those, removes or rewrites them, and asks for the next by `after`. The other such rows are skipped. An upgrade that changes an indexed value does the same.

**Cause.** Only the stored row told where it had been. Now the call and the table are just as if the page had ended with a row that was stored with that value, and for that the answer is right.

**A fix.** `after` must be given the row's place, which needs a cursor in the interface. A handle could remember the places of its last pages, but not for another process. To refuse whenever both readings are possible would refuse plain paging of such a table too.

**Test.** `test_bug_4131_a_page_goes_on_after_an_older_row_that_was_removed` in `python/tests/test_table_order.py` is expected to fail.
