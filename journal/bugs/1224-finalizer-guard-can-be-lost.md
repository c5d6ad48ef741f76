# 1224. Python's guard against a finalizer that uses a `Tx` can be lost

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. It is what [bug 109](109-finalizer-uses-a-tx.md) left.

**How it shows.** A program empties `gc.callbacks`. A `__del__` that reads through a `Tx` is then let through, which can hang or crash the interpreter.

**Cause.** Harbor learns that a collection is under way only from its entry in that list.

**Fix.** Each call looks for the entry, and puts it back if it is gone (`_collector.py`). A collection may then have begun unseen, so it asks for one of its own, which Python skips while another is under way. Only then is the call refused.
Refusing whenever the entry is gone would break every body of such a program.

**Cost.** A search of that list in each call on a `Tx`. Just after it was emptied, a call may be refused because another thread is in a finalizer.

**Test.** `test_a_finalizer_cannot_use_a_tx_though_the_program_has_emptied_gc_callbacks` and `test_a_body_can_use_its_tx_though_the_program_has_emptied_gc_callbacks` in `python/tests/test_host_program.py`.
