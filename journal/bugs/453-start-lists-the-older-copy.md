# 453. A start lists the older of two copies of a batch, which has been written over

**Status:** fixed

**Found by.** The walk that was written for [bug 452](452-lent-segment-holds-a-stray.md), in 5 seeds of 90,000 once that was fixed. No release had it.

**How it showed.** After a power cut a member listed a batch in a place that no longer held it, though it had a good copy. Its audit would then have dropped the batch as damaged.

**Cause.** A hub writes all that a lender has not acknowledged, so a batch may be on the disk twice. The first copy's segment became free, and the member began to reuse it.
The power cut tore that write and spared the old opening record, so the old listing still seemed true. The start took the listings in the order of their files' numbers.

**Fix.** It takes them in the order in which their segments were opened, so the later copy counts.

**Test.** It went with lending, which [stores](../stores.md) have replaced.
