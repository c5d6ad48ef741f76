# 1720. One lost record after a `FLUSHALL` empties a salvage

**Status:** fixed

**Found by.** A tester of the operator's tools, who followed a lead. It came with [the atomic flush](../flushing.md).

**How it showed.** `FLUSHALL`, 2,001 `SET`s, and one flipped bit in the record that removed the flush's marker. The salvage named a gap of one epoch, and saved no key.

**Cause.** A marker that said `Flushing` dropped every key, however much later that was written.

**Fix.** It drops only the keys that are not known from beyond the gap in which the marker's trail ends. If the flush was in truth still at work, a checkpoint's entry may so bring a flushed key back, as the verdict allows of any deletion.

**Test.** `a_flush_whose_end_is_lost_costs_no_key_from_beyond_the_gap` in `crates/harbor/src/backup/salvage.rs`.
