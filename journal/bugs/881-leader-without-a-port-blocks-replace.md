# 881. Under a leader with no HTTP port, a dead member can be neither replaced nor removed

**Status:** open

**Found by.** A tester of changes of membership.

**How it shows.** Of three nodes, the leader has no `metrics` address, and another dies. Writes commit, yet `status` says "Not serving", `remove` is refused, and `replace` does not end.

**Cause.** Only the leader's report says who is down. Without it, `ClusterPoll::list_nodes` takes each node that has no port for down, even the leader that the others follow.

**Proposed fix.** Have followers pass on the leader's word, and count a leader that serving nodes follow.

**Test.** `status_sees_that_a_bare_majority_serves_under_a_leader_with_no_port` in `crates/cli/tests/operate/open_bugs/members.rs` is expected to fail. It shows the status on which those commands wait.
