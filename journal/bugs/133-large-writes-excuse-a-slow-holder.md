# 133. A slow role holder keeps its role while it writes large values

**Status:** fixed

**Found by.** A reader of the fix of bug 97.

**How it showed.** In the simulator, a hub's links turned 40 ms slower, and it wrote 4 MB once a second. It still had its role after 8 s. With 0.8 MB ten times a second, it handed over.

**Cause.** A node that has put off bulk work, or whose link is busy, is [excused without limit](../slow-holders.md#the-rules) for 0.4 s (`context.rs::load`). A verdict takes four late periods in a row, so one such write a second spoils every verdict.
By reading, 86b2857 has the same rule.

**Fix.** Bulk work still excuses a late answer, but that answer no longer counts as a prompt one: the period stands still (`views/leader/lag.rs`). So a node is judged by the time between its large writes.
And it excuses no *steady* lateness. Work makes a node late by turns, so eight answers that are equally late count, if none between them was quicker, whatever the node is doing.

**Test.** In `crates/sim/tests/slow_holders.rs`, three failed without the fix: `a_slow_hub_hands_over_though_it_writes_a_few_megabytes_each_second`, `a_hub_with_slow_links_hands_over_though_it_writes_large_values_without_a_pause`
and `a_hub_that_seldom_runs_is_judged_between_its_large_writes`. `a_hub_that_is_late_only_while_it_writes_large_values_keeps_its_roles` guards the other side.
On three real nodes with one hub, in a debug build at a load of over 100, no view ended while 24 clients wrote 15 MB at a time without a pause, nor at two lighter loads. A hub with 40 ms added to its links then handed over, while it wrote 4 MB three times a second.
None ended on nine nodes with seven hubs either, at three such loads. [The runs at the published limits](../large-values.md#at-the-published-limits) were not repeated.

**Review.** A tester of the fixes for elections found that on five real nodes a slow hub still kept its roles, if it wrote 4 MB three times a second. A trace showed its round trips steady, but not its lateness, which is measured against the other nodes.
Steadiness now goes by the round trip (`a_slow_link_lags_in_bulk_though_the_other_nodes_are_late_now_and_then`, which fails if it goes by the lateness). And up to eight later answers no longer break a run of equal ones
(`a_hub_with_slow_links_hands_over_though_its_large_writes_also_make_it_late_by_turns`, which failed first). That repair has no second reader yet.
Another tester's slow hub then handed over in 2 to 5 s, 4 times of 4. With no fault, 50 s of large writes ended no view.

**Cost.** No format changes. By reading, a role holder whose own traffic keeps a steady queue of over 20 ms on its link may now hand over in vain, up to once a minute.
A node that is late only by turns, and never pauses in its bulk work, still keeps its role: it looks just like a sound one under that load. A slow disk was still excused during bulk work. Both are [bug 171](171-slow-disk-or-processor-under-large-writes.md).
