# 2183. A salvage leaves a key an older value, unnamed, if both its growth and its deletion are lost

**Status:** open

**Found by.** The developer of the fix of [2101](2101-old-root-outlives-its-items.md), by reading. A second reader reproduced it.

**How it shows.** A small list grows large, items are popped, it is deleted, and the collector frees its parts. If the growth and the deletion are lost, the key has the small list, with the popped items.
The salvage does not name it. It says only that any key may be old, or back after its deletion.

**Cause.** A salvage keeps each object's newest value. Of a freed part that is an empty one, under a hashed id, so nothing is left that names the key.

**Proposed fix,** not tried. Have the replay keep the last value of each object that is deleted after a gap, and read the key's checksum there. That fails once the log has been trimmed past the pop.

**Test.** `a_popped_item_is_not_back_though_its_queue_was_then_deleted` in `crates/harbor/src/tree/mending/tests/queues.rs` is expected to fail.
