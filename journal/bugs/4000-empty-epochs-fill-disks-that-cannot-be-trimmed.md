# 4000. Scans and small writes fill the disks while the log cannot be trimmed

**Status:** fixed

**Found by.** A review of the code, by reading.

**How it showed.** With a minority down k falls, and on tight disks a checkpoint would not fit. Each scan still closed an epoch, and so did each deletion. Every epoch takes a page, so a loop of them stopped the nodes.

**Cause.** Only writes that add or keep data were refused.

**Fix.** While no checkpoint fits and a segment and a half are left, all writes are refused, and no epoch is closed for a scan. Scans then wait, and so do transactions that need an epoch to fetch their objects. The last room is thus there when the others return.

**Test.** `bug_4000_scans_and_deletions_fill_no_disk_while_the_log_cannot_be_trimmed` in `crates/sim/tests/log/full_disks.rs`.
