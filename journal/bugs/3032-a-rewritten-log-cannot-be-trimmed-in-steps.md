# 3032. After an upgrade, overwrites fill the disks

**Status:** fixed

**Found by.** A tester of backups and upgrades, on real processes.

**How it showed.** Three nodes were upgraded from format 30 with the room that the manual asks for. About 975 overwrites later two had stopped for want of space. Any other rewrite of the log did the same.

**Cause.** A rewrite dated all its entries by the new log's first epoch, and left the tables' own dates as they were. To trim even that one epoch took a whole copy, and the log's budget had not kept the room for one.

**Fix.** A rewrite leaves out the objects that the recovered tail writes, and dates each other by the epoch that stores it. The tables take those dates as the view goes live. Until then a home and its standby hold about 40 bytes more for each object.

A log that format 31 has rewritten, and never trimmed, still needs its whole copy. That begins as soon as the disks have under three shares free, and only if it fits. If it does not, writes are refused when the disks are full, and no node stops.

**Test.** `bug_3032_a_log_that_was_written_afresh_is_trimmed_in_steps` in `crates/sim/tests/log/full_disks.rs`. A log that format 31 had rewritten was tried once, on real processes with that little room, and took 3,000 overwrites with no refusal.
