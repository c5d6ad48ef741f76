# 1553. A Redis write that is sent again without a token can count twice

**Status:** limit

**Found by.** A second reader, in what the fixes of [1312](1312-request-at-an-outages-start-counts-twice.md) and [1315](1315-lone-node-misses-a-pause.md) left.

**How it shows.** A client gives up on a write and sends it again. Both count, if the first had committed before the fault or was committing as the client gave up, if the client's close has not arrived, or if a lone node was paused with all its clocks.

**Why no design mends it.** In each case the nodes get the same bytes, at the same times by their clocks, as from a client that wants both writes. They must serve that one. [The manual](../../docs/limits.md#retries-without-a-token) states the limit.

**Test.** None.
