# 1705. A stale note keeps a cluster from a rollback

**Status:** fixed

**Found by.** A tester of the core, on real processes.

**How it shows.** A member's directory is deleted under it, and it catches up on an empty one. Later all are stopped in order and put back to older copies. The cluster never serves.

**Cause.** An empty directory reads no notes, so nothing removed them.

**Fix.** A node that began empty removes them at an orderly stop, if it has marked a write since. A start that reads notes names them in its log.

**Test.** `an_orderly_stop_removes_the_note_of_a_node_that_was_started_empty` in `crates/cli/tests/operate/older_copies.rs`.
