# 3115. Python aborts at exit if a daemon thread is in `load`

**Status:** fixed

**Found by.** A tester of clients, with a script.

**How it showed.** The process ended with SIGABRT and "FATAL: exception not rethrown".

**Cause.** Rust ran the user's generator. CPython ends a thread that wants the GIL at exit with `pthread_exit`, which unwound into PyO3's `catch_unwind`.

**Fix.** The loop is in Python, and hands Rust one finished batch at a time.

**Test.** `test_bug_3115_the_interpreter_exits_while_a_thread_is_in_a_load` in `python/tests/test_loads.py`.
