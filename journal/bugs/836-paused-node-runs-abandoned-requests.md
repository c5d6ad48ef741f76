# 836. A paused node runs abandoned requests, if it had no client or its clocks stood still

**Status:** fixed

**Found by.** Testers of the Redis port and of clocks, at 370d2925.

**How it showed.** An `INCR` that was retried during a pause counted two or three times.

**Cause.** The Redis layer guessed at pauses, from its own timer and from the age of each connection's input. The timer slept with no client, and a paused machine's clock shows no gap.

**Fix.** The driver says when it was paused. The core adds what other nodes reveal: the leader's clock has leapt ahead, or this node has been replaced as the leader. A closed connection's write waits for a read first, by which time that news has come.

**Elsewhere.** The wall clock was not used: a step of it would make a sound node drop requests.

**Test.** `a_node_that_had_no_client_runs_nothing_that_was_abandoned_at_the_end_of_its_pause`, and `a_clock_that_stood_still_is_told_from_drift_and_from_late_heartbeats`.

**Cost.** The driver of a node with a Redis port wakes at least every 200 ms. A node that is alone cannot see a pause that its clock hides, and a close that TCP sends again over half a second later is taken for a new one.
