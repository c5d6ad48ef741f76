# 133. A slow role holder keeps its role while it writes large values

**Status:** open

**Found by.** A reader of the fix of bug 97.

**How it showed.** In the simulator, a hub's links turned 40 ms slower, and it wrote 4 MB once a second. It still had its role after 8 s. With 0.8 MB ten times a second, it handed over.

**Cause.** A node that has put off bulk work, or whose link is busy, is [excused without limit](../slow-holders.md#the-rules) for 0.4 s (`context.rs::load`). A verdict takes four late periods in a row, so one such write a second spoils every verdict.
By reading, 86b2857 has the same rule.

**Tried.** Nothing yet. The excuse could be in proportion to the bytes, as it is for values that are handed to bodies. Or an excused answer could count as no answer, and not as a prompt one.
Either may end views under a load of large values, and so needs [those runs](../large-values.md#at-the-published-limits) again.

**Test.** `a_slow_hub_hands_over_though_it_writes_a_few_megabytes_each_second` in `crates/sim/tests/slow_holders.rs` is expected to fail.

**Cost.** None known.

**Known issue.** A slow role holder may keep its role, and so slow every commit, for as long as it moves several megabytes at a time about once a second. Stop that node, and another takes over.
