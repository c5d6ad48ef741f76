# 4114. Eight seconds into a rebuild, every node says that it is not ready

**Status:** fixed

**Found by.** A tester of the core's transactions, on real processes.

**How it showed.** Nine nodes under load lose a home and its standby. From 8 s until the rebuild ended, all failed `/ready` and `PING`, and `status` said "Not serving". Keys of the other shards committed in 10 ms meanwhile. The nodes also closed their Redis subscribers, which so missed messages.

**Cause.** A member whose transactions wait sends a test record after each second with no sign. In a rebuild its hub gives it a sign every 0.4 s, so it never tested, and after 8 s with nothing durable it took itself to wait in vain. A member with a commit in doubt cannot test at all. The leader counted both kinds with the dead, and told everybody that too few work.

**Fix.** A member now also sends a test record for each second in which nothing has become durable, whatever other signs it has had (`member/lease.rs`). So the sound shards' commits show. And a member that awaits the fate of its records does not count its wait as fruitless while it hears that the rebuild goes on. It still says that it is not ready itself.

**Cost.** During a rebuild, one empty record a second from each member that has only waiting transactions. If a majority wait for their records' fate while the cluster also commits nothing, an idle node calls itself ready until the rebuild ends or stalls.

**Test.** `bug_4114_nodes_whose_clients_wait_for_the_lost_shard_stay_ready` and `bug_4114_nodes_with_commits_in_doubt_do_not_make_the_others_unready` in `crates/sim/tests/open_bugs/rebuilds.rs` fail without the fix.
