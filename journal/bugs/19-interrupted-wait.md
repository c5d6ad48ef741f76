# 19. After Ctrl-C, Python's `cancel` and `wait` hide a commit

**Status:** fixed

**Found by.** A reader of the libraries, at 86b2857.

**How it showed.** A wait for a pop was interrupted, and the pop committed. The next `wait` raised `UsageError`, which says that nothing changed. The job was lost.

**Cause.** `Pending` marked its result as taken before that had come.

**Fix.** There is no such mark. The native half keeps the outcome, and gives it to all who wait, however often. So it does not matter when a signal's handler raises, or what.
The guide now tells `harbor.Cancelled`, after which nothing has changed, from the caller's own `KeyboardInterrupt` or `CancelledError`.

**Test.** `test_a_wait_that_was_given_up_can_be_taken_up_again` in `python/tests/test_waiting.py`. Without the fix it raises `UsageError`. The first reproduction no longer shows.

**Review.** Run. Three threads and two tasks waited for each of 300 transactions, and all got its result or its exception.
But the list of waiters leaked: a `Follow` kept one for each cancelled `await`, until its key changed. That is mended: `test_a_follower_forgets_the_waits_that_were_given_up` failed before.
A third reader checked, by reading, that this loses no waking: a `Follow` refuses a second waiter.

**Cost.** A `Pending` keeps its result until it is dropped. One that has raised its body's exception is freed only by the garbage collector.
