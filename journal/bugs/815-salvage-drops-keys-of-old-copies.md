# 815. A salvage drops keys that its sources hold

**Status:** fixed

**Found by.** A tester of the operator's tools, at 370d2925.

**How it showed.** Copies of seven disks gave 2,000 keys. With one newer disk added, the backup had one key, and the verdict still said that each had the newest value left.

**Cause.** The log was taken to start where the newest disk said, even if the checkpoint that had moved the start lay in the gap. Fragments and tables of a view or a log that the newest history no longer named were dropped too, unmarked.

**Fix.** A shard that has a gap and no table goes back to the newest whole state that an older source gives, or failing that to the oldest start that any disk knows. If this history has no whole state, those of the older sources are salvaged in turn, newest first, for the objects that are still unknown.
[The design](../salvage.md#what-lies-past-a-gap) has the options. Sources that are `apart` stay out, and are named, as before.

**A wrong first fix** passed the simulator's tests, and not the tester's script. There the copies were made just after the write, which the next view then logged again under its own tag. The copies looked whole in the newer history, without their last epoch.
So a disk is now read in its own view's history where that is at hand, and `the_last_writes_of_old_copies_are_salvaged_beside_a_newer_disk` has that case.

This fix brought [1032](1032-old-copy-overwrites-newer-fields.md) and [1033](1033-old-copy-takes-a-renamed-collection.md), and left [1034](1034-old-tables-hide-newer-copies.md). Since those, older histories are followed after any gap.

**Elsewhere.** Tables and fragments of an earlier log id are used now. Tables whose view the history no longer names are still `apart`, since they [may be of another branch](390-salvage-takes-a-table-of-a-short-branch.md).

**Test.** `a_newer_disk_with_gaps_takes_nothing_away_from_what_older_sources_give` and `of_two_older_states_the_later_decides` in `crates/sim/tests/log/salvage.rs`. Both failed before, the first in each of its three cases.

**Cost.** A key that was deleted after an old copy was made may return, as the verdict says. To avoid that, leave the copy out. The disks are read once more for each older history that is needed.
