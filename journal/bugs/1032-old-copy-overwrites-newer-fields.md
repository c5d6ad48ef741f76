# 1032. An old copy overwrites the newer fields of a large hash in a salvage

**Status:** fixed

**Found by.** A tester of backups and salvage, at 1c473572.

**How it showed.** A disk with one damaged record gave all 4,000 fields of a hash with their last values. With an old copy added, 3,745 had the copy's values, and the hash was called damaged.

**Cause.** Since the fix of [815](815-salvage-drops-keys-of-old-copies.md), a copy brings back leaves that were freed later. The mending guessed that a leaf outside the tree came of a missed split, and let it win.

**Fix.** The core says when each object was last known, and the later leaf wins: see [the design](../salvage.md#what-lies-past-a-gap). A tree that lacks no part and counts right ignores leaves that are older than all of it, so deleted fields stay deleted there.

**Elsewhere.** A sorted set takes the later of a member's two entries. An old leaf that stood in for a lost one also hid the loss, so that newer names were dropped as stale. Now they stay if there are more such names than the top counts. A queue never took stray leaves, but was called damaged for them.

**Test.** `an_old_copy_changes_nothing_in_a_map_that_a_newer_disk_has_whole` in `crates/harbor/tests/library/salvage.rs` failed before. `older_parts_cost_no_entry_and_no_newer_value` in `tree/mending/tests/mod.rs` loses each part of a map and of a sorted set in turn.

**Cost.** A salvage holds 16 more bytes for each key.
