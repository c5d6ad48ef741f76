# 2261. A script that calls `KEYS` starts a backup over

**Status:** open

**Found by.** [The check of the promises](../promise-checks.md#with-handovers-spreading-and-streams), by reading, and then on five nodes.

**How it shows.** With such a script every half second, one of two backups of 100,000 keys gave up after ten tries: "a restore or a flush has come between". The other was right. The runbook says that a backup goes on through any number of changes of view.

**Cause.** The script writes the marker of a flush that is about to begin. `crates/harbor/src/backup/archive/instalments.rs` gives up at any patch of the marker.

**Proposed fix,** not tried. Apply those patches, as `replay.rs` does, and give up only where `serves_clients` is false.

**Test.** None.
