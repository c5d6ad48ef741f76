# 76. A hung disk counts as healthy and keeps its role, and the majority answers `UNKNOWN`

**Status:** fixed

**Found by.** A reader of the log, and a reader of the views and the operator's commands, at 86b2857.

**How it showed.** A standby's disk stopped answering, and then the hub died. Five views in a row made the standby the hub, and nothing committed for 15 s. `status` called the node up throughout.

**Cause.** The node answered heartbeats, however long a write had been out. It could not save a view, and so never entered one.

**Fix.** A node whose write, to the log or to Raft's files, has been out for six times `suspect_after_ms` says that its disk hangs. It gets no role, does not count when k is chosen, and ends the view if that needs it. It stands last for election, and as the leader it gives way.
`status` calls it down, and `/ready` fails. It keeps out of a cold start, which it could never confirm, so it can be written off. To the others it is then a member that takes no step, as the model checker has them.
If most disks stall at once, no view changes. Who may vote is unchanged.

**Test.** `a_standby_whose_disk_hangs_does_not_keep_the_role_that_it_inherits` and `the_majority_goes_on_in_peace_whichever_disks_hang` in `crates/sim/tests/health.rs`. Without the fix they get `Unavailable` and `Unknown`, and `a_cold_start_goes_on_once_a_running_node_whose_disk_hangs_is_written_off` never serves. The three reproductions no longer show. `harbor sim --hung-disks` draws such disks: with nodes that never report this or a loading log, 5 of its first 200 seeds fail.

**Review.** Run in the simulator: writes of 1 to 3.8 s for a minute, on all disks, on a majority and on the hub's, with 1, 2, 3 and 5 nodes. There were at most two view changes, and every cluster recovered. Only two nodes failed any transaction: one or two, with writes of 2.5 s or more. A disk that hangs while nobody writes was only read about: the cost below is true.

**Cost.** A disk is judged by its writes, so one that hangs while nobody writes is noticed only 2.4 s after the next write or view. A stall of that length on a role holder now costs a view change. Before format 28 the leader gives such a node no new role, but ends its view only on a complaint.
