# 122. A standby that misses the start of a view applies epochs that were thrown away, and acknowledged writes are lost

**Status:** fixed

**Found by.** A tester of the core, on 6 and 27 processes.

**How it showed.** Disks were slow for a moment, the link between a home and its standby was down for 2 s, and the root was killed. An `MSET` of 50 keys was acknowledged, and read back.
When the home was killed later, that shard's keys were back at their old values. No disk was lost. It showed in 8 runs of 8.

**Cause.** A standby keeps the last view's waiting updates, since they may turn out durable. Recovery may drop them instead, and the new view then uses their numbers again.
Only the home's first `Follow` cleared them away. If that was lost, the next one named an epoch of the *new* view, and the standby applied the old updates up to that number, and called itself warm.
The random runs could see that only if the new view had made few epochs by then, and the home failed afterwards.

**Fix.** When a view goes live, every table applies the older views' updates only up to where that view's epochs begin, and drops the rest (`Replicas::go_live`). A standby asks again only in a live view.

**Test.** `a_standby_that_misses_the_start_of_a_view_applies_no_epoch_that_its_recovery_dropped` in `crates/sim/tests/log/standbys.rs` reads an old value without the fix. The tester's script no longer shows it.
The random runs now also compare each standby's table with its home's, after each episode.

**Review.** A second tester ran the first script 6 times, 267 episodes of slow disks, a cut standby, a view change and a home's death, 4 forced starts, and 20 checked histories. Nothing broke. Those episodes caught the old build only once in about 19.

**Cost.** None. No format changes.
