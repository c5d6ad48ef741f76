# 99. The simulator's judge misses two planted bugs

**Status:** fixed

**Found by.** A reader of the core, at 86b2857.

**How it showed.** With a woken reader acknowledged at once, and no record made, 400 of 400 runs of `--waiting` passed. With a lease that never runs out, 200 of 200 of `--long-partitions` did.

**Cause.** What a waiter read was in no history. And nothing checked that a node which is cut off ever gives up.

**Fix.** A level only rises, so each transaction must find it at least as high as any caller was told before it began (`random/waiting.rs`). A node on a minority's side of a partition must end each transaction within its lease, and a little more (`random/isolated.rs`). Neither check adds traffic, so no seed's run has changed.

**Test.** `answering_a_woken_reader_with_no_record` and `never_giving_up` in `crates/sim/tests/planted.rs`, with the planted bugs `AnswerWaiterEarly` and `NeverGiveUp`. Seeds 18 and 1187 caught them.

**Review.** A second reader read both checks for false alarms and for gaps, and ran 63 seeds with them. None failed. A node that is paused, or whose side holds a majority, is not judged.

**Cost.** The second takes about a thousand seeds, since few partitions outlast a lease. Partial partitions are not judged so.
