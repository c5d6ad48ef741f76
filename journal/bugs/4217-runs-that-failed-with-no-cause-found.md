# 4217. Some runs failed, and no cause was found

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it.

**How it shows.** Each of these happened once or twice. **The first two did not verify, so we cannot rule out a loss or a wrong answer,** though both were trial builds.

| What was seen | Recorded in |
|---|---|
| A `blackout` of 600 nodes, with a trial of stores, did nothing after it had read its log. The reason for its verdict was lost | [The log's path](../log-path.md#failures) |
| A peak of 600 nodes, with the ring and a log that was only for timing, did not verify. The reason was not kept | [Rounds](../rounds.md) |
| A trial that broke lending failed its check | [The floor](../floor.md) |
| After full disks, one store's three nodes did not start again. It looks like [1743](1743-restart-fills-disks-that-refuse-writes.md), but the evidence was erased | [The checks](../promise-checks.md) |
| `stores-lost` took 11 views for two faults, and left 410 transactions unanswered. Runs on twelve machines changed view with no fault | [A failover with stores](../store-failover.md), [twelve machines](../twelve-machines.md) |
| An audit with large data had no verdict. After a pause of 1.5 s, a node handed on no marks for a copy that was put back | [The checks](../promise-checks.md), [side by side](../side-by-side.md) |
| After one fix, quick writers among standstills committed half as often | [1764](1764-standstills-starve-a-writer.md) |

One more has been settled. 46a7d4b4 had held both jobs on twelve machines, and later code had not. In three runs in turn since then, 4d2deb90 was the better each time, though the older build had the worse hosts in two.

**Cause.** Not found. Most of those runs kept no logs.

**Proposed fix,** not tried. Keep the logs and the history of every run that fails, and repeat the first two on today's code.

**Test.** None. None of them has been repeated.
