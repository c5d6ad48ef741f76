# 882. `status` calls a cut-off node up, and allows one failure too many

**Status:** fixed

**Found by.** A tester of changes of membership.

**How it shows.** Three of five nodes have no HTTP port, and one that has is cut off. `status` says that all are up and that two may fail. Killing two stops the cluster.

**Cause.** `list_nodes` in `crates/harbor/src/http/monitor/poll.rs` infers from the few reports that too few nodes run for any to serve. `State::of` then excuses the node, whatever the leader says of it.

**Fix.** A member with no port counts as running if the leader calls it sound. So too few seem to run only if the leader agrees, or if those that were asked are silent.

**Test.** `status_calls_a_cut_off_node_down_though_most_members_have_no_port` in `crates/cli/tests/operate/open_bugs/members.rs` failed before.
