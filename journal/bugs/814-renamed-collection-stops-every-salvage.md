# 814. One renamed collection stops every salvage

**Status:** fixed

**Found by.** A tester of the operator's tools, at 370d2925.

**How it showed.** A list with an item of the largest size was renamed to a longer key. A salvage of three sound disks then failed with "over a size limit", named no key, and wrote no file.

**Cause.** To check a collection, a salvage built it anew, by the calls that clients use. Those refuse an item that would not fit beside the key, and one error ended everything.

**Fix.** Checking builds nothing (`OldParts::take`). Rebuilding takes an empty key, and then gives the result parts if it has no room beside the real one. The first try used what a rename does for that, which never splits a lone item, and so lost a list of one. A collection that still cannot be rebuilt is named as damaged and left out. Neither step can fail the salvage now, as their types show.

**Elsewhere.** A bucket that could not be parsed ended a salvage too: see [851](851-one-byte-ends-all-backups.md).

**Test.** `a_collection_whose_key_has_no_room_for_its_largest_item_is_salvaged` in `crates/harbor/tests/library/salvage.rs` failed before. `a_collection_that_cannot_be_rebuilt_is_named_and_costs_no_other_key` is in `backup/salvage.rs`.

**Cost.** None. Only an item that no client could have written keeps a collection from being rebuilt.
