# 4125. The restore of a prefix refuses some work outside the prefix

**Status:** open

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** Meanwhile `FLUSHDB` in another database and `SCRIPT FLUSH` got `TRYAGAIN`, and so did a `SET` outside the prefix that was pipelined ahead of a `GET` within it. `status` said that every transaction was refused.

**Cause.** A flush and a restore share one marker, so neither can begin beside the other. A pipeline's commands share a transaction. The diagnosis does not ask whether the restore has a wall.

**Fix.** None yet. A flush would need a marker of its own, which every transaction, the salvage and an archive's replay would have to read too. Nothing is lost: each of these may be sent again once the restore has ended.

**Test.** `bug_4125_scripts_are_flushed_during_the_restore_of_a_prefix` in `crates/harbor/src/backup/restore.rs` is expected to fail.
