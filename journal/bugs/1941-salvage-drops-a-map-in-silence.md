# 1941. A salvage drops a map in silence if the record that made it large is lost

**Status:** fixed

**Found by.** A tester of the operator's tools. It is what the fix of [1307](1307-salvage-does-not-name-a-lost-collection.md) left.

**How it showed.** One flipped bit cost a map its key. Its 3,000 entries were intact in later records, and no collection was mentioned.

**Cause.** Only collections with a top were reported as keyless, and the top is born in the same record as the root.

**Fix.** Any collection is reported that has entries left, and neither a root nor a leaf on the garbage list.

**Test.** `a_map_whose_top_is_lost_with_its_key_is_counted` in `crates/harbor/src/tree/mending/tests/mod.rs`.

**Cost.** The remains of a deleted collection are reported more often. The entries of a keyless one are still left out.
