# 2182. A salvage cannot tell whose an earlier release's parts are, and leaves that key an older value

**Status:** open

**Found by.** The developer of the fix of [2101](2101-old-root-outlives-its-items.md), by reading. A second reader reproduced it for lists, maps and sorted sets.

**How it shows.** The write that made a collection large is lost, and later removals are not. The key has its older value, with the removed items.

**Cause.** Parts of formats before 31 do not name their key, and a collection's id is random. Nor do those that a full cluster writes, or those of the empty key.

**What was done.** The salvage names every key that such parts may be of: each collection of that shape that is older than they are (`Salvage::doubtful_collections`). It leaves their values, since all but one are innocent, and they may be millions.

**Test.** The random tests in `crates/harbor/src/tree/mending/tests` excuse such a key only if it is named. All three fail without that. So does `the_keys_that_nameless_parts_may_have_outlived_are_named`.
