# 216. A cold start never ends if every disk takes over 2.4 s for a write

**Status:** fixed

**Found by.** A developer, while fixing [bug 156](156-slow-disks-end-views.md).

**How it showed.** In the simulator, 1 to 30 nodes whose disks took 2.5 to 3 s a write did not serve in three minutes after a power cut. A running cluster serves on such disks. No data was at risk.

**Cause.** A node whose disk hangs keeps out of a cold start, so that the others can go on without it ([bug 123](123-slow-disk-blocks-cold-start.md)). Here all kept out. There is no leader to compare disks.

**Fix.** A node that has had no leader for 20 s keeps out only once a write has taken twice as long, which is what a leader allows when most disks are slow (`views/control/`). Only times have changed: who may vote, coordinate or count is as the model has it.

**Test.** `a_cold_start_goes_on_in_the_end_though_every_disk_hangs_at_every_write` in `crates/sim/tests/health.rs`. Without the fix, such clusters never served.

**Review.** A tester cut the power of 1 to 9 nodes whose disks took 2.5 to 3.7 s a write. It held: they served after 68 to 112 s.

**Cost.** Such a start takes one to two minutes. A disk that really hangs after those 20 s is left out 2.4 s later than before.
Disks that take 4 s or more for every write still count as failed: [bug 234](234-disks-that-take-four-seconds.md).
