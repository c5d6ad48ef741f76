# 1500. Members whose hub writes for them have no marks of their own

**Status:** open

**Found by.** The author of the fix of [1300](1300-damage-to-the-logs-end-passes-for-torn.md), by reading.

**How it shows.** Where members lend their segments, the last record of more than a minority of disks is damaged, and the hub's `marks` are lost as well. The cluster serves without that write. No write is promised to survive that, but its loss should be told.

**Cause.** Only the hub [marks](../marks.md) what it writes for them. A hub that has lost its disk is one failure, so that alone must not stop a start.

**Proposed fix,** not tried. Lend `marks` too. That doubles the writes of each round.

**Test.** `a_damaged_last_write_is_missed_though_the_hub_that_wrote_it_has_lost_its_marks` in `crates/sim/tests/log/damage.rs` is expected to fail.
