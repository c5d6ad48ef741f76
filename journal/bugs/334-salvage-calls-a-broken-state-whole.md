# 334. A salvage says "No gap" of a state that is known to be broken

**Status:** fixed

**Found by.** A second reader, who salvaged clusters that old programs had forced to start, or had left in the middle of a restore.

**How it showed.** After a forced start over a gap, the restored hash had 1,800 fields, and `HLEN` said 2,000. Nothing named it. Half a restore was called "the whole state", of which the runbook says that each transaction is whole.
And `Complete` allowed for older copies, but not for damaged ones, though a damaged last record looks just like a torn one.

**Cause.** The verdict, and the mending of collections, went by the gaps in today's log. A forced start had copied its gaps' damage into a log that has none. And a collection counted as damaged only if its tree was, not if its count showed that items were lost.

**Fix.** Collections are mended in a cluster that was ever forced, and one whose count is wrong is named. `Salvage::is_one_state` decides the verdict, from gaps, damaged collections and an unfinished restore. `Complete` names both of its conditions.

**Test.** `a_collection_that_a_forced_start_has_broken_is_named_and_works` in `crates/cli/tests/operate/salvage.rs`, on disks that 7147bca1 wrote, and `a_salvage_does_not_take_half_a_restore_for_a_whole_state` in `backup.rs` beside it.
