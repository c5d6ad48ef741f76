# 3037. When a preferred node stops, the others are filled past the ceiling

**Status:** fixed

**Found by.** A tester of spread data, by reading, and then on real processes.

**How it showed.** Three of five nodes were preferred, and 90% full. One stopped. Each of the other two took all the data, and writes were refused until it was back.

**Cause.** The ring was made of the preferred nodes that were up, and a table in its place on the ring was never held against the limit.

**Fix.** The ring leaves out only members that have said that they are not preferred. A new leader has not heard one that is down, and keeps a place for it: that may move tables needlessly, but overfills nobody. A table whose place is down goes to a node that has room, preferred or not. [The rule](../spreading.md#room) is that of 3038.

**Test.** `bug_3037_no_step_after_any_one_loss_takes_a_node_past_the_limit` in `crates/core/src/views/tests/spreading.rs`, for 3 to 50 nodes.
