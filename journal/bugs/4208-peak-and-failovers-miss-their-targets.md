# 4208. The main job's peak, and its failovers, miss their targets

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it.

**How it shows.** The peak's p99 is 72 ms, where the target is 50. A killed hub costs 0.6 s and a paused root 1.1, for targets of 0.5 and 0.8. At the peak they cost 2 to 3 s. [The manual](../../docs/performance.md#the-main-job) has the runs.

**Cause.** Members and the root take more processor time for each commit than [the floor](../floor.md) does, so the machine has little to spare at the peak. A failover's backlog then drains slowly, as in [530](530-hottest-objects-keep-their-backlog.md).

**Proposed fix,** not tried. Give members and the root less to do, and let requests for cold objects pass a backlog of hot ones.

**Test.** None. It takes 600 processes and a quiet machine. `scripts/compare` measures it.
