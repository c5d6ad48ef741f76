# 1725. A backup holds dropped collections, and may be refused for them

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it shows.** 28 MiB of sorted sets, under a limit of 40. A backup within 5 s of `restore --overwrite` has 54 MiB, and a cluster with the same limit refuses it. Raising the limit for the restore is a way out.

**Cause.** A backup saves the parts that await the collector, and `lack_of_memory` counts them. It cannot tell them as it goes, since roots and parts come in no order.

**Tried, and left out.** A backup first read the garbage list, and skipped the parts of collections that it names with their top, or that have none. That passed this bug's test, and the first case gave 28 MiB.
But the collector's tests count its garbage through backup files, so one failed and others would see nothing. There was no time to move them all to `Admin::backup`.

**Fix.** The pass that checks a file counts a part only once it has met its root, and the restore leaves out those that have none (`backup/file.rs`).

**Test.** `the_parts_of_a_dropped_collection_neither_count_in_a_backup_nor_are_restored` in `crates/harbor/tests/library/backups.rs`.

**Cost.** Eight bytes of memory, or a few more, for each large collection. The file still holds those parts. What was trimmed off a collection that lives on still counts, as it did in the old cluster.
