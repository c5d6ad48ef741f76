# 124. Now and then, waiters fall far behind a steady stream

**Status:** fixed

**Found by.** An old test, after the fix of bug 90.

**How it showed.** The fix of bug 90 took one draw from each node's random numbers, and an old test then failed: of 3,000 items, 1,524 were taken in time. Of its first 12 seeds, one did that.

**Cause.** Each round of waiters was four times as large as the last, but only four times the last round's commits took handoffs. After a round that had mostly run in vain, hundreds were let in that each needed a round trip to the hub, and the pushes queued behind them.

**Fix.** After a round with four commits or more, the next is four times those commits, and all of it takes handoffs (`hub/waiters/table.rs`).

**Test.** `waiters_keep_up_with_a_steady_stream_at_a_few_runs_an_item` in `crates/sim/tests/waiting.rs`, which is unchanged, and fails without the fix. With the fix, 40 seeds of it pass.

**Review.** Read: a round still has at least one waiter, and another follows while any is behind. Nothing was found. The test was seen to fail with the old sizes.
A tester ran 1,800 waiters beside a stream on real nodes. Each item was taken once, at most 2.1 s late.

**Cost.** A change that concerns many waiters, of which only a few commit, may take more rounds to reach them all.
