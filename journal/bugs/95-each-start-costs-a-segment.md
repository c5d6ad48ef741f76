# 95. Each start costs 2 MiB that trimming does not count

**Status:** fixed

**How it showed.** One counter took 212 MB of disk after 100 starts.

**Cause.** A restarted node began a new segment, and the log's size counted only records.

**Fix.** A start goes on in the newest segment, behind its last intact record. It has just read that segment whole. Records that hold no fragments now count toward the log's size too.

**Test.** `a_start_takes_no_new_segment` in `crates/sim/tests/log/log.rs`. Without the fix 30 starts take 31 segments. The reproduction no longer shows.

**Cost.** None known.
