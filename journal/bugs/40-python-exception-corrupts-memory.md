# 40. After an exception in a body, a Python program may crash, or commit a value that it never made

**Status:** fixed

**Found by.** A reader of the Python package, at 86b2857.

**How it showed.** Two seconds after a body had raised, the process died of SIGSEGV. With `gc.freeze()`, one of the program's own lists was freed while in use, and a wrong value was committed. The build's profile made no difference.

**Cause.** The exception's traceback kept the frame of `serve`, which referred to the thread's main greenlet. When the thread ended, greenlet took that reference for a leak.
Its optional clean-up then used freed memory, or dropped a reference that was not its own.

**Fix.** `serve` leaves no such reference. And importing the package switches that clean-up off, for references that a body leaves itself.

**Test.** `test_a_bodys_exception_may_outlive_its_thread` in `python/tests/test_process.py`. Without the fix, one of its lists is overwritten. Neither of the first reproductions shows any more.

**Review.** Read, and its test run. Bodies also raised 150 exceptions, each to five waiters. Nothing found.
Later run again, with freed memory overwritten: bodies raised while their nodes were closed 850 times. Nothing crashed.

**Cost.** The switch holds for the whole process. A thread of the program's own that ends with a greenlet suspended may leak a little memory.
