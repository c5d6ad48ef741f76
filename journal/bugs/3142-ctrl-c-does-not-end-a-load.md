# 3142. Ctrl-C does not end a `load` for tens of seconds

**Status:** fixed

**Found by.** A tester of clients, with a script.

**How it showed.** After a million rows with six indexes, `KeyboardInterrupt` came 22 to 31 s late. In an outage it came 7 s late.

**Cause.** The exception was kept until the load had filled its indexes. And handing over a batch blocked with no look at signals.

**Fix.** Both waits are open to signals. After Ctrl-C the load's thread stores what it was given, and fills the indexes, while the program goes on. `connect` and `watch` now wait in the same way, with no test of their own. `open` and `start` still finish first, as they hold their directory.

**Test.** `test_bug_3142_ctrl_c_ends_a_load_whose_batches_cannot_commit` in `python/tests/test_loads.py`.
