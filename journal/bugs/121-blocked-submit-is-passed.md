# 121. A blocked `submit` is passed for ever

**Status:** fixed

**Found by.** The developer who listed the queues.

**How it showed.** By reading, as [the queues were listed](../starvation.md). `submit` blocks while its node holds 65,536 transactions. Futures and callbacks never block, so they could keep it that full for good.

**Cause.** The caller waited for a count that others were free to raise.

**Fix.** It also goes on each time that 65,536 have ended on a full node.

**Test.** `a_blocked_caller_goes_on_though_others_keep_the_node_full` in `crates/harbor/src/runtime/capacity.rs`. Without the fix the caller waits until its deadline. The bug was not shown on a whole node.

**Review.** A second reader ran the test without the fix, and read the callers. Nothing was found.
A later reader switched the fix off, and saw its test fail.
A tester kept a real node full with 70,000 callbacks. `submit` went on, and was answered within 4 s.

**Cost.** A full node may hold one more transaction for each thread that blocks.
