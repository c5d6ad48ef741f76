# 346. A node that commits, but hears no leader, drops the requests of clients that send and close

**Status:** fixed

**Found by.** Sending and closing on five processes, through one fault after another.

**How it showed.** A member lost its link to the leader alone. It went on committing, yet 1 of 246 increments was never applied.

**Cause.** Until a route round the dead link is found it hears no leader, and that counted as being out of service.

**Fix.** A node that has had a commit acknowledged within 200 ms is in touch, whomever else it hears.

**Test.** `a_node_that_commits_is_in_touch_though_it_hears_no_leader` in `crates/sim/tests/partial_partitions.rs`, which was seen to fail.

**Cost.** None. A node that has neither heard a leader nor committed for half a second is still out of service.
