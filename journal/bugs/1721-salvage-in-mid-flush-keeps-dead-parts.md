# 1721. A salvage from the middle of a `FLUSHALL` keeps parts that nothing frees

**Status:** fixed

**Found by.** A tester of the operator's tools, by reading.

**How it showed.** "Saved 0 keys (28.86 MiB)". The new cluster, and each of its backups, held those bytes for good.

**Cause.** The roots of large collections were dropped, and their parts kept.

**Fix.** The parts go with them.

**Test.** `a_flush_takes_the_parts_of_its_collections_too` in `crates/harbor/src/backup/salvage.rs`.
