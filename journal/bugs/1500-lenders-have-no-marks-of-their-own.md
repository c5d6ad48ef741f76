# 1500. Members whose hub writes for them have no marks of their own

**Status:** fixed

**Found by.** The author of the fix of [1300](1300-damage-to-the-logs-end-passes-for-torn.md), by reading.

**How it shows.** Where members lend their segments, the last record of more than a minority of disks is damaged, and the hub's `marks` are lost as well. The cluster serves without that write. No write is promised to survive that, but its loss should be told.

**Cause.** Only the hub [marked](../marks.md) what it wrote for them. A hub that has lost its disk is one failure, so that alone must not stop a start.

**Fix.** The last page of a lent segment is the lender's mark. Once a record is flushed, the hub writes that page in its next round, and counts the lender only then (`log/fanout/borrowing.rs`). A start reads the newest segments whole anyway, and takes the mark from there.

**Options.** Lending `marks` itself needs a third descriptor, and its own guards against a late write. A page of the segment has those already. The hub's marks stay too: they outlast the loss of the whole segment. So a silent loss now takes the record and the mark on most disks, and the hub's marks besides.

**Test.** `a_damaged_last_write_is_missed_though_the_hub_that_wrote_it_has_lost_its_marks` and `..._has_lost_its_disk` in `crates/sim/tests/log/damage.rs`.

**Cost.** A second page for each lender and epoch, which doubles the writes of small epochs. Its flush runs beside the sync of the hub's marks. It was not measured on real disks.
