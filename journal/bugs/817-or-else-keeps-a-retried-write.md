# 817. Python's `or_else` commits the writes of an alternative that retried

**Status:** fixed

**Found by.** A tester of the Python package, at 370d2925.

**How it showed.** An alternative popped one queue, and then another whose upgrade function called `tx.retry()`. The second alternative's result came back, and the first pop was committed with it.

**Cause.** Savepoints were a stack with no names. A retry left the pop's own on it, so `or_else` rolled back to that one.

**Fix.** A savepoint is named by its place. To release or roll back one drops all that came after it.

**Elsewhere.** `Map.remove`, `extend` and the pops of a map use the same two requests.

**Test.** `test_an_alternative_that_retries_within_a_pop_is_undone_whole`, with a nested `or_else` too.

**Cost.** None.
