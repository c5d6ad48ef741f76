# 1725. A backup holds dropped collections, and may be refused for them

**Status:** open

**Found by.** A tester of the operator's tools.

**How it shows.** 28 MiB of sorted sets, under a limit of 40. A backup within 5 s of `restore --overwrite` has 54 MiB, and a cluster with the same limit refuses it. Raising the limit for the restore is a way out.

**Cause.** A backup saves the parts that await the collector, and `lack_of_memory` counts them. It cannot tell them as it goes, since roots and parts come in no order.

**Tried, and left out.** A backup first read the garbage list, and skipped the parts of collections that it names with their top, or that have none. That passed this bug's test, and the first case gave 28 MiB.
But the collector's tests count its garbage through backup files, so one failed and others would see nothing. There was no time to move them all to `Admin::backup`.

**Proposed fix,** not tried. The pass that checks a file could take a `Census`, and the restore leave out its orphans.

**Test.** `a_backup_has_no_parts_of_a_collection_that_has_been_dropped` in `crates/harbor/tests/library/backups.rs` is expected to fail.
