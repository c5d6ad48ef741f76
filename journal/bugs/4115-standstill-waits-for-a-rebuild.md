# 4115. In a rebuild, one standstill stops every write until the end

**Status:** open

**Found by.** A tester of the core's transactions, on real processes.

**How it shows.** A shard is being rebuilt. A body of 1.6 s on keys of sound shards, which keep expiring, comes to its standstill. All other writers waited 11.8 s, until the rebuild ended.

**Cause.** As in [3131](3131-standstill-waits-for-a-snapshot.md), the writers are stopped first, and the run then waits for a count from all homes. The lost shard's home answers only once it is whole.

**Proposed fix,** not tried. Let the hush lapse while the count is late, and begin again when it has come. Or have a shard that is being rebuilt answer that it has had no write, which is all that the standstill asks.

**Test.** `bug_4115_a_standstill_on_sound_shards_does_not_wait_for_the_rebuild` in `crates/sim/tests/open_bugs/rebuilds.rs` is expected to fail.
