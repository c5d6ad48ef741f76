# 1801. An orderly stop of the node that flushes holds everybody up

**Status:** open

**Found by.** A tester of the flush.

**How it shows.** The node gets SIGTERM during `FLUSHALL`, and exits with 0 at once. A read on another node then waits for up to 12.6 s, as if it had failed.

**Cause,** by reading. `finish_open_transactions` waits only for open transactions, and a flush has none between its steps.

**Proposed fix,** not tried. Count a flush as open until it has ended.

**Test.** None yet.
