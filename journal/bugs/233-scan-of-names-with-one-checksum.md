# 233. `HSCAN` is refused if tens of megabytes of fields share one CRC

**Status:** open

**Found by.** A tester of [bug 213](213-map-keys-that-share-128-kib.md).

**How it showed.** `HSCAN` with `COUNT 1` was refused on 56 MB of fields whose names were made to have one CRC. Nothing is lost, and each field can be read by its name.

**Cause.** A cursor is a name's CRC, so a page must take all the names that share its last (`keyspace/fields.rs::scan`). `SSCAN` and `ZSCAN` do the same.

**Tried.** No fix was built, since neither use of the cursor's 32 spare bits is sound. A count of names to skip would miss some if others are deleted meanwhile. A second hash would shorten the reply, but all the names would still be read to find it.
A hash of the next leaf's least key could be looked up in the inner nodes alone. But once that leaf has gone, another may match, and names would be missed where today there is an error. A table of cursors in each node has that fault too, since a cursor may go to another node.
A cure orders the names by a keyed hash, which changes how every hash and set is stored.

**Test.** `a_hash_can_be_scanned_though_all_its_names_have_one_checksum` in `crates/redis/tests/redis/large.rs` is expected to fail.

**Review.** None, as there is no fix.

**Cost.** None.

**Still open.** It was listed as a limit for a time, with no proof that it is one. `HSCAN`, `SSCAN` and `ZSCAN` are refused where more members share one CRC-32 than a command can read. That takes names that were made to collide. Read those by name, and do not let strangers choose tens of megabytes of them.
