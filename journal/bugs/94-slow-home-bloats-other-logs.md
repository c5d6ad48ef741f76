# 94. A home with a slower disk makes the others' logs grow

**Status:** fixed

**Found by.** A reader of the log, at 86b2857.

**How it showed.** With syncs of 80 ms on the home, the others' logs for one counter passed 40 MB, and were never trimmed.

**Cause.** A home measured the log by its own disk. A slow disk puts many epochs in one page, or misses them.

**Fix.** A hub also counts what it sends in this view, each epoch rounded up to a page (`log/fanout/ledger.rs`). The larger measure counts.

**Test.** `a_home_with_a_slow_disk_keeps_the_logs_of_the_others_short` in `crates/sim/tests/log/log.rs`. Without the fix one counter takes 25 segments. The reproduction no longer shows.

**Review.** By reading, the hub's count is trimmed with the log, ends with the view, and can only bring a checkpoint forward. Nothing broke.

**Cost.** Where all disks put several small epochs in one page, checkpoints begin earlier than they need to. A hub keeps 16 bytes for each epoch in the log.
