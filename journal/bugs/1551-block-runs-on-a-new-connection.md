# 1551. After a refused `WATCH`, a client that reconnects by itself runs its block unguarded

**Status:** open

**Found by.** A second reader, in what the fix of [1314](1314-refusal-fails-the-next-users-block.md) left.

**How it shows.** A `WATCH` or its `EXEC` gets `TRYAGAIN`. The program sends the block all the same, or again, and its client library connects again unasked. The block runs with no guard, and an update can be lost, as in [17](17-refused-watch.md). The manual says to begin again from `WATCH`.

**Cause.** A refusal now closes the connection, and the guard ends with it. Before that fix, the guard stayed. Redis does the same after a broken connection, but breaks none for an error.

**Proposed fix,** not tried. Keep a refused connection open while it has a guard, and go on refusing its blocks. That fails a pool's next user again.

**Test.** None. It was only read, and has not been seen.
