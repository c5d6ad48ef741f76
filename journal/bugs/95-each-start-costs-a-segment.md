# 95. Each start costs 2 MiB that trimming does not count

**Status:** fixed

**Found by.** A reader of the log, at 86b2857.

**How it showed.** One counter took 212 MB of disk after 100 starts.

**Cause.** A restarted node began a new segment, and the log's size counted only records.

**Fix.** A start goes on in the newest segment, behind its last intact record. It has just read that segment whole. Records that hold no fragments now count toward the log's size too.

**Test.** `a_start_takes_no_new_segment` in `crates/sim/tests/log/log.rs`. Without the fix 30 starts take 31 segments. The reproduction no longer shows.

**Review.** A second reader tore writes in resumed and recycled segments, 12,000 times on one to three nodes. `power_cuts_in_resumed_segments_lose_nothing` keeps a few of those seeds.
Real nodes of this build and of 86b2857 took turns on the same disks, killed under load, for 414 rounds. Nothing was lost, and none reported damage.

**Cost.** None known.
