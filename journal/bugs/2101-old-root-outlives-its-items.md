# 2101. A salvage leaves a collection's older value under its key, though later removals are left

**Status:** fixed

**Found by.** The developer of the fix of [2010](2010-salvaged-list-has-items-twice.md), by reading. The random test had taken the key's last value for granted.

**How it showed.** The write that made a list large is lost, and later pops are not. The key has the small list from before, with the popped items, and is not named.

**Cause.** A large collection's writes do not touch its key, and its parts did not say whose they are.

**Fix.** Every removal writes a queue's end, a sorted set's top or a map's tally. Those now hold a checksum of the key (`crates/harbor/src/tree/key_sum.rs`). If such a part is newer than that key's value, and no key leads to it, the value is set aside.

**Test.** `a_small_list_is_set_aside_if_its_key_has_since_held_a_large_one` in `crates/harbor/src/backup/salvage.rs`, and the three random tests in `crates/harbor/src/tree/mending/tests`. All four fail without it.

**What it could not tell,** until [a later rule](../salvage-of-rootless-collections.md) took its place. Parts of formats before 31 [do not name their key](2182-salvage-cannot-tell-an-old-collections-key.md), and the collector [deletes those of a collection whose deletion was lost](2183-salvage-misses-a-collection-that-came-and-went.md) as well.
