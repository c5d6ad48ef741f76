# 530. At the peak, the hottest objects do not work off a backlog

**Status:** open

**Found by.** `shift-peak` on 600 processes and 32 cores.

**How it showed.** After the warm-up, or a burst of half a second's work, p99 stayed at several seconds, and some transactions missed their deadline of 10 s. Every history verified.

**Cause.** The objects shared a full batch equally, and members waited behind busy hubs for a core. [With both mended](../peak.md), and [legs paced apart from rounds](../peak-backlog.md), a quiet machine recovers. A host that steals a core or two still leaves the hottest object too little to spare.

**Test.** `the_hottest_objects_work_off_a_backlog_though_hosts_steal_time` in `crates/sim/tests/open_bugs.rs`. It is a likeness on 18 simulated nodes whose hosts steal 30% of the time: the last second's p99 is 3.2 s after a burst, and 0.66 s with none.
It shows the symptom, and does not prove that the cause is the same. For the real thing, run `experiments/peak/backlog.toml`.
