# 881. Under a leader with no HTTP port, a dead member can be neither replaced nor removed

**Status:** fixed

**Found by.** A tester of changes of membership.

**How it shows.** Of three nodes, the leader has no `metrics` address, and another dies. Writes commit, yet `status` says "Not serving", `remove` is refused, and `replace` does not end.

**Cause.** Only the leader's report says who is down. Without it, `ClusterPoll::list_nodes` takes each node that has no port for down, even the leader that the others follow.

**Fix.** The heartbeats that go to everybody name those whom the leader does not count on. A follower reports that for three such rounds, and only while it follows the same leader (`views/hearsay.rs`). `status` and the commands take it for the leader's word if the leader has no port. Nobody speaks for a leader that was asked and is silent.

**Elsewhere.** `add` skipped its checks under such a leader, and now makes them. A change counted as at rest with no report at all.

**Test.** `status_sees_that_a_bare_majority_serves_under_a_leader_with_no_port` in `crates/cli/tests/operate/open_bugs/members.rs` failed before.

**Cost.** A byte in each heartbeat, and in those rounds up to two more for each node that is down or behind.
