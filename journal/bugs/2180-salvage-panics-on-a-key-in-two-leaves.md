# 2180. A salvage panics if two leaves of a map have the same key

**Status:** fixed

**Found by.** A second reader of [the salvage by checksums](../salvage-by-checksums.md), with keys that share 62 bytes or more. No release had it.

**How it showed.** A panic for an index out of range, and so no backup of any key.

**Cause.** A table that is given a key again keeps the first copy of that key. So the older leaf's key was taken for a part of the newer leaf's bytes. It took a newer leaf that does not displace the older: one with cut fences, or of the same moment.

**Fix.** Each entry is taken whole from its own leaf.

**Test.** `no_member_outlives_its_removal_though_the_fences_are_cut` in `crates/harbor/src/tree/mending/tests/maps.rs`.
