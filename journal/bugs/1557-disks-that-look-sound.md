# 1557. Some wrong disks look just like sound ones

**Status:** limit

**Found by.** A second reader, in what the fixes of [1150](1150-copy-written-over-a-running-node.md), [1301](1301-old-logs-have-no-addresses.md) and [1091](1091-salvage-brings-back-popped-members.md) left.

**Why no design mends it.** Each leaves the same bytes as a history in which the result is right.

| What happens | The history that looks the same |
|---|---|
| A lone node serves an older copy, if all that it can write is put back together, or it can write only its own directory | It stopped when the copy was made |
| An upgrade or a salvage takes a misplaced page for data, in an epoch of formats 26 to 29 that just k disks show | The block that those k fragments make was acknowledged, and its other holders have failed. Those formats have no seal |

[The manual](../../docs/limits.md#disks-that-look-sound) states the limit. A copy that follows a lone node's orderly stop is served too, but by choice: that is how an operator goes back.

**A wrong guess.** We had also listed here a salvage that brings back a popped member of a sorted set. Its remains do look like a live member's, but a salvage need not choose: it now [sets such a name aside](../salvage-by-checksums.md).

**Test.** None.
