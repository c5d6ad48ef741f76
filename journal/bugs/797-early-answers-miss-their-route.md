# 797. Answers that leave before a poll miss their route

**Status:** fixed

**How it showed.** `signed_packets_go_around_dead_links` failed twice on a busy machine. With its process stopped again and again for up to 2 s, it failed about once in 200 runs. Three nodes served. The fourth heard the leader by a [route](../partial-partitions.md#routes), but stayed in an old view and refused all transactions with `Unavailable`.

**Cause.** The driver carries out the effects of its inputs before it polls, and only a poll put packets on their routes. So the answer to each relayed heartbeat or call went down the dead link, and the leader went on taking that node for dead. It sends missing entries again only on such an answer. We did not trace how the node got its entries in the runs that passed.

The simulator takes effects early only on a modelled machine, and the stories of partial partitions had none. Over 90,000 seeds of this cut on ideal machines, with pauses and hung disks, showed nothing.

**Fix.** `Party::take_effects` puts packets on their routes too. Nothing changes for a node that has no route or detour.

**Test.** `answers_that_leave_before_a_poll_take_their_route`, in `crates/sim/tests/partial_partitions.rs`. With the fix, none of about 2,100 runs of the library's test got stuck under the same stops.
