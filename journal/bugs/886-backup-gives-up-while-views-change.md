# 886. A backup gives up while nodes are restarted gracefully

**Status:** open

**Found by.** A tester who followed up leads. [The journal](../backups.md) had foreseen it.

**How it shows.** A backup that takes 9 s fails if the hub is restarted again and again meanwhile, though the cluster serves throughout.

**Cause.** A snapshot ends with its view, so each handover starts the backup afresh. It has ten attempts.

**Proposed fix.** Have each home keep its table as of the snapshot's epoch across views. That costs memory, and is not enough: a node that is restarted is often a home, or the sender. So standbys must keep the old values too, a copy of a table must carry them, and another node must be able to go on from a cursor.
Or a new attempt could send only the ranges of ids whose digests have changed, which ends unless writes outrun the link. Neither was built. More attempts would only fail later.

**Test.** `the_snapshot_of_a_backup_outlasts_a_change_of_view_with_no_fault` in `crates/sim/tests/weak_spots.rs` is expected to fail. It shows one snapshot lost, as a member joins.
