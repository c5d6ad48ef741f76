# 234. A cold start never ends if every disk takes over 4 s for a write

**Status:** open

**Found by.** A developer. [Bug 216](216-slow-disks-block-a-cold-start.md) had left it.

**How it showed.** In the simulator, 2, 3 and 9 nodes whose disks took 4.2, 5 or 7 s for each operation did not serve in 15 minutes after a power cut. At 3.9 s they served after 2 to 8 minutes.
A running cluster keeps its view on such disks, but [some transactions get `Unknown`](156-slow-disks-end-views.md). No data is at risk.
One slow disk can be enough in an odd cluster, as a tester saw. With 3 or 5 simulated nodes and one disk at 2.5 to 3.5 s, 24 of 36 cold starts took 22 to 95 s, and the other 12, all at 3 s or more, did not end in 15 minutes.

**Cause.** By reading, a leader gives up once its own write has taken 4 s (`views/leader/mod.rs`), and a node keeps out of a cold start from 4.8 s.
With one slow disk a group is founded every half minute, but elects nobody. A founding begins the 20 s of [bug 216](216-slow-disks-block-a-cold-start.md) anew, so that node keeps out again. Why the others elect nobody was not traced.

**Tried.** Both limits were doubled for each minute that a process had not served. Three nodes at 4.2 s then started. But the odd cluster still did not, and nine nodes at 3 s failed the test of bug 216, so it was taken out. Neither cause was traced.
Besides, a commit waits for at least two writes, which outlasts the 8 s after which a node that is cut off must refuse, and a node cannot tell the two apart.
So such a cluster needs longer timeouts in any case. With `suspect_after_ms = 2000` and `give_up_after_ms = 40000` it starts, and commits.

**Test.** `a_cold_start_goes_on_though_every_write_takes_over_four_seconds` in `crates/sim/tests/health.rs` is expected to fail. `a_cold_start_on_disks_that_take_over_four_seconds_ends_if_the_timeouts_are_raised` shows the remedy.
`an_odd_cluster_starts_beside_one_disk_that_hangs_at_every_write` is expected to fail too, and shows that a write-off ends the wait. One order did so within 16 s in 11 of those 12 runs.

**Review.** None, as there is no fix.

**Cost.** None.

**Still open.** It was listed as a limit for a time, with no proof that it is one. If every disk takes 4 s or more for each write, a cold start never ends, and a running cluster may answer `UNKNOWN`. Raise `suspect_after_ms` and `give_up_after_ms`. In an odd cluster, one disk that takes over 2.4 s for each write may hold a cold start up for a minute or more, or for good. Write that node off.
