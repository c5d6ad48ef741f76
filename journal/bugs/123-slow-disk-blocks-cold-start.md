# 123. One slow disk keeps a cold start from ever ending

**Status:** fixed

**Found by.** A tester of the core, at a2ed5d75.

**How it showed.** One member's disk took 2 s a write, which is less than a hung disk's 2.4 s. After all nodes were killed and started, nobody served until the disk was quick again, and `write-off` did not help. At 3 s a write, an even cluster did not go on without that member.

**Cause.** An attempt had 1.4 to 1.8 s, and needs a confirmation from everyone who was called. That waits for up to two writes, and each attempt asked for another. A node whose every write hung was back, and was called again, before the others had waited the 4 s after which they start without one.

**Fix.** The wait for confirmations doubles each time that it runs out, up to eight times its length. A node whose disk hangs while it is pledged keeps out of cold starts for 8 s more. Only times have changed: who may vote, coordinate or count is as the model has it.

**Test.** `a_cold_start_waits_for_disks_that_are_slow_and_do_not_hang` and `an_even_cluster_starts_without_a_node_whose_disk_hangs_at_every_write` in `crates/sim/tests/health.rs`. Without its half of the fix, each story did not serve in time; most not in 200 s. The tester's script now serves after 6 s on four nodes, 15 s on three, and 11 s on four at 3 s a write.

**Review.** A tester of the fixes for elections showed that a sibling remained. A member that stopped at its first write, and was restarted each second, was called into every attempt, so an even cluster never went on without it.
A node that has restarted twice while a cold start waits now counts as missing, until a process of it has lasted 8 s (`views/crash_loops.rs`). That is so only if the start could go on were it dead, and never in a forced start.
To the model it is a node whose answers are lost. `an_even_cluster_starts_without_a_node_that_stops_at_its_first_write_and_is_always_restarted` failed first. That repair has no second reader yet.
An odd cluster with a disk that hangs at every write may still wait for `write-off`, as it does for any missing member.
Another tester ran 11 crash loops on 3 to 6 nodes, two of them beside 86b2857. Even clusters served in 9 to 14 s, and odd ones after `write-off`.

**Cost.** If a member dies just as it should confirm, and earlier attempts have failed in that way too, the next attempt comes up to 14 s later. A disk that hangs once during a cold start delays it by up to 8 s.
