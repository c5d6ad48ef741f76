# 2181. A salvage brings back removed members of a map whose keys share 64 bytes, or after a forced start

**Status:** fixed

**Found by.** The developer of [the salvage by checksums](../salvage-by-checksums.md), by reading. A second reader reproduced both.

**Cause.** A leaf's fences are cut at 64 bytes, so a newer leaf could not show that it had taken over such a key, and the older leaf's word stood.
After a forced start no gap shows, and a map got the union of its leaves, with members that the cluster itself no longer found.

**Fix.** What is not proved is set aside, and the map is named. A key is not proved if it begins with a newer leaf's cut fence. With no gap, it is proved only if a lookup finds it.

**Tests.** `no_member_outlives_its_removal_though_the_fences_are_cut` and `with_no_gap_a_map_keeps_just_what_its_cluster_could_find`, in `crates/harbor/src/tree/mending/tests/maps.rs`.

**Cost.** Where all keys share 70 bytes, 70% of the live members stay in place. With short keys 84% do.
