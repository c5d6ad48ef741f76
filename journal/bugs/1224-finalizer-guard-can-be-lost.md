# 1224. Python's guard against a finalizer that uses a `Tx` can be lost

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 109](109-finalizer-uses-a-tx.md) left.

**How it shows.** A program empties `gc.callbacks`. A `__del__` that reads through a `Tx` is then let through, which can hang or crash the interpreter.

**Cause.** Harbor learns that a collection is under way only from its entry in that list.

**Proposed fix.** Check at each call that the entry is there, and refuse the call if it is not.

**Test.** `test_a_finalizer_cannot_use_a_tx_though_the_program_has_emptied_gc_callbacks` in `python/tests/test_open_bugs.py` is expected to fail.
