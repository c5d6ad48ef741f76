# 1034. Older saved tables hide the last writes of newer copies

**Status:** fixed

**Found by.** A tester of backups and salvage, at 1c473572.

**How it showed.** Copies of seven disks and one newer disk gave 2,000 keys. With tables that were saved before the copies, they gave none of those.

**Cause.** Any table made its shard count as settled, however old it was. So the copies' own history was not followed, and it alone has their last epochs.

**Fix.** After any gap, every older history is followed, up to where a later view parted from it. The latest fact about an object wins, unless a whole state of its shard begins later still: see [the design](../salvage.md#what-lies-past-a-gap).

**Elsewhere.** A whole state from older disks hid newer copies in the same way. And the first history that could use a table took it away from the others. Each now borrows it.

**Test.** `the_last_writes_of_old_copies_are_salvaged_beside_a_newer_disk` in `crates/sim/tests/log/salvage.rs` now runs with such tables too, and so failed before.

**Cost.** After a gap, the disks are read once more for each older view among the sources. Tables stay in memory until all are followed.
