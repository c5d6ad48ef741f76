# 4114. Eight seconds into a rebuild, every node says that it is not ready

**Status:** open

**Found by.** A tester of the core's transactions, on real processes.

**How it shows.** Nine nodes under load lose a home and its standby. From 8 s until the rebuild ended, all failed `/ready` and `PING`, and `status` said "Not serving". Keys of the other shards committed in 10 ms meanwhile. The nodes also closed their Redis subscribers, which so missed messages.

**Cause.** A member whose transactions wait sends a test record after each second with no sign. In a rebuild its hub gives it a sign every 0.4 s, so it never tested, and after 8 s with nothing durable it took itself to wait in vain. A member with a commit in doubt cannot test at all. The leader counted both kinds with the dead, and told everybody that too few work.

**Proposed fix,** not tried. Test whenever nothing has become durable for a second, and do not count a member that waits for the fate of its records.

**Test.** `bug_4114_nodes_whose_clients_wait_for_the_lost_shard_stay_ready` and `bug_4114_nodes_with_commits_in_doubt_do_not_make_the_others_unready` in `crates/sim/tests/open_bugs/rebuilds.rs` are expected to fail.
