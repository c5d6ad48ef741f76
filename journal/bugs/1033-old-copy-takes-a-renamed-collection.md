# 1033. An old copy takes a renamed collection away in a salvage

**Status:** fixed

**Found by.** A tester of backups and salvage, at 1c473572.

**How it showed.** A disk with one damaged record gave 16 whole lists. With a copy from before they were renamed, about half were found only under their old keys.

**Cause.** Since the fix of [815](815-salvage-drops-keys-of-old-copies.md), the copy brings back the old root, which has the same id. Whichever root came first got all the leaves.

**Fix.** A collection has one key at a time, so only the root of the latest moment stays. To rebuild both would have doubled each job of a renamed queue.

**Elsewhere.** A small collection or a string has no id, so it returns under its old key too, as any deleted key may. The new key loses nothing by that.

**Test.** `an_old_copy_leaves_a_renamed_collection_under_its_new_key` in `crates/harbor/tests/library/salvage.rs` failed before.

**Cost.** None.
