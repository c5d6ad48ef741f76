# 887. Under TLS, a clean restart of one rack of 300 nodes is taken for a partition

**Status:** fixed

**Found by.** A tester of large clusters under load.

**How it shows.** With 300 nodes on one machine, twelve were stopped and started. Five seconds later commits stalled for 7 to 9 s, and about 25 sound role holders were replaced. Without TLS the longest wait was 1 s.

**Cause.** By reading: the probe before an improved view opens thousands of links at once. `views/prober.rs` reports a link that is still in its handshake as unheard, and the leader takes it for dead. So it needs many nodes to a core.

**Fix.** The driver tells the core while a connection that the peer's machine has taken is in its TLS handshake (`net/connection.rs`). A probe reports no such link as dead or stuck. That holds for every probe: before an improved view, in a cold start, and after a partition has healed.
A proxy may take a connection that leads nowhere, so after one greeting that never came, that link is excused no more.
To repeat a probe until two agree was not built. It guesses how long handshakes take, and would delay the answer to a real partition.

**Test.** `slow_handshakes_after_the_restart_of_a_rack_are_no_partition` in `crates/sim/tests/partial_partitions.rs`, for which the simulator has learnt slow handshakes, and `a_handshake_is_told_of_while_a_busy_peer_leaves_it_waiting_but_not_after_one_has_come_to_nothing` in `crates/harbor/src/net/tests.rs`.
The run with 300 real nodes has not been repeated.

**Cost.** Behind a proxy and under TLS, a dead link that has never been open is found up to 10 s later. The handshakes still take their processor time.
