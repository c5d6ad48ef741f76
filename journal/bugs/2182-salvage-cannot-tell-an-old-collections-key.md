# 2182. A salvage cannot tell whose an earlier release's parts are, and leaves that key an older value

**Status:** fixed

**Found by.** The developer of the fix of [2101](2101-old-root-outlives-its-items.md), by reading. A second reader reproduced it for lists, maps and sorted sets.

**How it shows.** The write that made a collection large is lost, and later removals are not. The key has its older value, with the removed items.

**Cause.** Parts of formats before 31 do not name their key, and a collection's id is random. Nor do those that a full cluster writes, or those of the empty key.

**Fix.** Every value that may have become that collection is saved as `lost+found/doubtful/KEY`, and the salvage names it (`Salvage::doubtful_collections`). At first it only named them.

**Test.** `a_popped_item_is_set_aside_though_its_queue_does_not_name_its_key` in `crates/harbor/tests/library/salvage.rs`, and the random test in `crates/harbor/src/tree/mending/tests/keys.rs`. Both fail without it. No random test excuses a named key any more.

**Cost.** All but one of those values are innocent, and the operator must rename them. They are the collections of that shape which nothing has written, not even a checkpoint, since before a gap. The shares are in [the journal](../salvage-of-rootless-collections.md).
