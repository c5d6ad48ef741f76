# 110. A node's thread that ends may read the freed state of another, before Python 3.12

**Status:** fixed

**Found by.** A developer who followed up [a suspicion](../suspicions.md) of the first readers.

**How it showed.** Only with help. With a pause of 20 ms put into `Py_AddPendingCall`, and freed memory overwritten (`PYTHONMALLOC=debug`), Python 3.11 died of SIGSEGV. With either alone it lived.

**Cause.** greenlet makes that call as a thread ends, without the GIL. Before 3.12 it reads the state of whichever thread has the GIL, and that one may be ending too. A node's idle threads end together.

**Fix.** The thread takes the GIL once more, and keeps it until greenlet has finished (`python/src/interpreter.rs`). The program's own threads that use greenlet are not covered: that is for greenlet to mend.

**Test.** `test_a_thread_of_the_node_has_the_gil_while_greenlet_forgets_it` in `python/tests/test_process.py`. Without the fix the call is made without the GIL. It skips where the interpreter is linked statically. The first reproduction no longer crashes.

**Review.** Run, on Python 3.11 with freed memory overwritten. In 60 processes, nodes were opened and closed 850 times, while another thread forked 800 times, and then exited in their midst.
Their threads had thread-locals with finalizers that give up the GIL. Nothing crashed or hung. No other version of Python was tried.
A later reader switched the fix off, and saw its test fail.

**Cost.** One more thread state for each thread that ends.
