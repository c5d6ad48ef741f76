# 3202. On twelve noisy machines a rolling restart gave up 29% of its load

**Status:** open

**Found by.** A tester of the system's limits. It ran once, with no control.

**How it shows.** `workloads/rolling.toml` ran on twelve machines, whose worst host lost 47% of its time to others. It was 0.8 s behind before its first stop. It had 32 views and 420 fencings. Racks took 6 to 35 s to serve again, and from the thirteenth on none did before the end. The history verified. On one machine the same workload gave nothing up.

**Cause.** Not found. Hubs gave up waiting for a clean end 308 times in 497, and five views were for a slow holder. [3200](3200-backlog-loses-its-deadlines.md) and [530](530-hottest-objects-keep-their-backlog.md) may each be a part of it.

**Proposed fix,** not tried. Repeat the run now that the first is fixed, beside a control and with its logs kept.

**Test.** None. It needs twelve machines and busy hosts, and we know no cause that a smaller test could aim at.
