# 213. Keys of a map that share their first 128 KiB are refused

**Status:** fixed

**Found by.** A tester, at 9458b94e. [Bug 26](26-answers-differ-from-redis.md) had left it.

**How it showed.** The second of two such keys of a `Map` got `TooLarge`, though no published limit forbids it. So did fields of a hash, and members of a set, that also share their CRC. Sorted sets were sound.

**Cause.** An inner node's separator is cut at 128 KiB. Such a tie was settled by rank, and only a sorted set has ranks. Besides, the library told the tree that it knew no format, so it could store nothing new.

**Fix.** One rule settles ties in all trees, for lookups and for both ends of a range: a binary search of the tied children, by their first keys (`tree/btree.rs::break_tie`).
The library now tells the tree the cluster's format. That also mends bug 26's other corner, a pop that leaves one item with no room beside its key.

**Test.** `keys_may_differ_only_at_their_ends`, against a model, and the one after it, in `crates/harbor/src/tree/tests.rs`. `keys_of_a_map_may_differ_only_at_their_ends` and the one after it, in `crates/harbor/tests/library/collections.rs`.
`names_with_one_checksum_may_differ_only_at_their_ends` in `crates/redis/tests/redis/large.rs`. Each failed without the fix.

**Review.** A tester's 7,000 commands matched a model, on collections that the old build began. Format 27 was not tried. `HSCAN` with `COUNT 1` is refused on 56 MB of fields that share one CRC: [bug 233](233-scan-of-names-with-one-checksum.md).

**Cost.** It needs format 28; until then such keys are refused as before. A lookup among them reads several paths of large nodes: under 16 MiB for a short range among 600 keys of 140 kB.
