# 530. At the peak, the hottest objects do not work off a backlog

**Status:** open

**Found by.** `shift-peak` on 600 processes and 32 cores.

**How it showed.** After the warm-up, or a burst of half a second's work, p99 stayed at several seconds, and some transactions missed their deadline of 10 s. Every history verified.

**Cause.** The objects share a full batch equally, so the hottest get less than they are asked for. [Three changes](../peak.md) lessen it.

**Test.** None in the suite. Run `experiments/peak/backlog.toml`.
