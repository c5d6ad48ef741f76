# 1307. A salvage does not name a collection whose own key is lost

**Status:** fixed

**Found by.** It is a recorded limit of [the salvage](../salvage.md), which [1131](1131-salvage-misses-a-short-branch.md) left.

**How it shows.** The verdict says that writes are lost. But a large collection whose root was in the gap is not among those that it names, though its parts were found.

**Cause.** Parts hold only their collection's id. The name is in the root alone.

**Fix.** The salvage reports each such collection, with the number of its entries. Its name and its kind were in the lost record alone, so it cannot be given back.

**Test.** `a_collection_of_which_only_parts_are_left_is_reported` in `crates/harbor/src/backup/salvage.rs`. It looks in the new list, since the old one holds keys.
