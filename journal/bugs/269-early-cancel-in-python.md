# 269. In Python, an early cancel or Ctrl-C does not stop the body

**Status:** fixed

**Found by.** A tester.

**How it showed.** After `asyncio.wait_for(pending, 0)` had timed out, a pop still took a later item. After a Ctrl-C in the first 100 µs of `atomically`, a quarter of the bodies began later, and committed.

**Cause.** Only a wait that had begun could cancel. asyncio wraps an awaitable in a coroutine of its own, which never starts if its task is cancelled first. And a signal could come between the submission and the wait.

**Fix.** A `Pending` has a coroutine's methods, so that asyncio throws the cancellation into it. `atomically`, `atomically_async` and `submit` make the body first, and cancel it on any exception.

**Test.** `test_a_waiter_whose_task_is_cancelled_before_its_first_step_takes_nothing` and `test_an_interrupt_just_after_the_submission_starts_no_run` in `python/tests/test_waiting.py`. Both fail without the fix.

**Review.** A tester reran the first case, 17 patterns of asyncio, and a storm of cancels, which lost and doubled no item. Only Python 3.11 was tried.

**Cost.** None.
