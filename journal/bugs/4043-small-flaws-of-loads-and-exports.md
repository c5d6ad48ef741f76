# 4043. Small flaws of loads and exports

**Status:** open

**Found by.** A tester of this round's fixes to loads, on real processes, and their developer.

**How it shows.** At the memory limit an import or a `load` that changes nothing is refused, which 4d2deb90 took. SIGTERM leaves an export's draft behind. `harbor changes` prints U+009B as it is. Python's `open` and `start` delay Ctrl-C.

**Cause.** Since [3003](3003-a-load-stores-a-batch-twice.md) each step writes a receipt, even if it writes nothing else. The others were not traced.

**Tried.** Nothing yet. A step that writes nothing needs no receipt.

**Test.** None yet.
