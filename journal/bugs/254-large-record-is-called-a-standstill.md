# 254. The simulator calls it a standstill while a large record crosses a tiny window

**Status:** fixed

**Found by.** A random run: seed 23011524 of `--hung-disks`, at 32882645 and at c8db1723.

**How it showed.** "The majority stands still, and node 1 waits", on 30 sound nodes, 211 s after the last fault.

**Cause.** The simulator's fault, and not Harbor's. As in [bug 175](175-slow-run-is-called-stuck.md), the seed draws a window of 2,643 bytes, to fit values of 35, and a round trip of 72 ms. So a link carries 39 kB a second.
But its Redis clients read a long list under tokens, whose receipts keep the replies. After 4 s in which large objects moved, one epoch had a block of 196 kB. Its writes and its fragments each had to cross the same link.
That link ran at its full rate from then until the check gave up, 11.6 s after the last answer. All later commits wait for that epoch.

**Fix.** The limit is the same. Time beyond it must be accounted for twice over, at a round trip for each window: one link has carried that many windows in full packets since the last answer, and they are at most four times the whole windows of the run's largest record.
So nothing changes in a run whose records are all smaller than a window. Idle links earn no time, and endless traffic earns only so much.

**Test.** `a_large_record_on_its_way_through_a_tiny_window_is_no_standstill` in `crates/sim/src/random/trial.rs` fails with the same words without the fix.
`a_record_that_is_slower_than_its_window_is_a_standstill` and `busy_links_that_no_record_explains_are_a_standstill` show that the check can still fail. The seed passes, to its end.

**Review.** See [the changed tests](../changed-tests.md).

**Cost.** No run changes. The check does not know which record a link carries. So after one large record, other traffic on a full link can put off the verdict, up to that bound.
