# 2183. A salvage leaves a key an older value, unnamed, if both its growth and its deletion are lost

**Status:** fixed

**Found by.** The developer of the fix of [2101](2101-old-root-outlives-its-items.md), by reading. A second reader reproduced it.

**How it shows.** A small list grows large, items are popped, it is deleted, and the collector frees its parts. If the growth and the deletion are lost, the key has the small list, with the popped items.
The salvage does not name it. It says only that any key may be old, or back after its deletion.

**Cause.** A salvage keeps each object's newest value. Of a freed part that is an empty one, under a hashed id, so nothing is left that names the key.

**Fix.** The replay shows every value that is left, even one that was replaced or deleted later. A removal that is left is such a value, and names the key. The options are in [the journal](../salvage-of-rootless-collections.md).
The same evidence shows that a map's leaf is not its newest, if the collector has freed the others.

**Test.** `a_popped_item_is_set_aside_though_the_collector_has_freed_its_queue` in `crates/harbor/tests/library/salvage.rs`, `a_popped_item_is_not_back_though_its_queue_was_then_deleted`, and the tests in `crates/harbor/src/tree/mending/tests/keys.rs`. Each fails without it.

**What is left.** If the log is trimmed past the removal, or its record is lost too, the key is back as it was. Then nothing that is left says that an item was removed: the log is the same as if the collection had been deleted whole.
