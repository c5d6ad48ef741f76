# 109. A Python finalizer that uses a `Tx` can wreck the collector's lists

**Status:** fixed

**Found by.** A developer who followed up [a suspicion](../suspicions.md) of the first readers.

**How it showed.** The garbage collector ran a `__del__` that read a key through its body's `tx`. While it waited for the key, another thread freed one of the objects that were being collected. The collector then looped for ever with the GIL, in 4 of 4 runs.

**Cause.** The heads of the collector's lists are on the stack. A call on a `Tx` leaves the greenlet, and others use that stack meanwhile. Freeing an object wrote to a head that was not there.

**Fix.** A `Tx` raises `UsageError` while the collector is at work on its thread. Such a call could never be relied on: the collector may run on any thread, at any time.

**Test.** `test_a_finalizer_cannot_use_a_tx_in_the_middle_of_a_collection` in `python/tests/test_process.py`. Without the fix the call is let through. The first reproduction no longer hangs.

**Review.** Read, and its test run. Every way out of a body's greenlet passes the check. Finalizers that give up the GIL also ran in the attack on [bug 110](110-thread-ends-without-the-gil.md). Nothing was found.
A later reader switched the fix off, and saw its test fail.

**Cost.** One native call for each call on a `Tx`, and two for each collection in the process. That was not measured. A program that emptied `gc.callbacks` lost the guard, which was bug 1224.
