# 3036. A restart spreads data over fewer homes than it had

**Status:** fixed

**Found by.** A tester of spread data, by reading, and then on real processes.

**How it showed.** Three nodes at three sites held 240 MiB under a limit of 100 each. One was restarted. The data was then spread, which left room for 150, and every write that added any was refused for good.

**Cause.** Spreading was due if it left the fullest node fewer tables than the last view did, and with a node away that view was lopsided. It also counted standbys on both sides, though the limit counts them only in spread data.

**Fix.** It is due only if it gives more room than one home in each group does, by `room_if_spread`. That depends on the members alone, and a restore's check of memory asks it too. So four to six nodes at three distant sites no longer spread, as the manual said. A cluster that has spread stays so, and needs a higher limit.

That alone did not pass the tester's script. While the node is away, another is home to two shards and over the limit ([1228](1228-memory-limit-can-be-passed.md)), and the shard came back only after two waits of eight calm periods. A home that is over the limit now sheds a shard as soon as its standby is warm.

**Test.** `bug_3036_no_failure_spreads_data_over_fewer_homes_than_it_has` in `crates/core/src/views/tests/spreading.rs`, and `bug_3036_writes_return_soon_after_a_home_whose_shard_overfilled_another` in `crates/sim/tests/log/spreading.rs`.
