# 1315. A lone node does not notice a pause in which its clock stood still

**Status:** fixed

**Found by.** The author of the fix of [836](836-paused-node-runs-abandoned-requests.md), by reading.

**How it shows.** The machine of a cluster of one is paused. Redis clients time out, hang up and try again. When it goes on, it runs every try.

**Cause.** A pause shows in the monotonic clock or in what other nodes say, and here in neither. The clients pass for those that send and close.

**Seen on real processes** by a tester of the Redis gate, on the leader of a cluster of two: eight abandoned `INCR`s of eight counted twice. A leader learned of its pause only by being replaced, and its follower has no majority.

**Fix.** Followers put their clock on their answers and on Raft's messages, so the calls for votes that waited out the pause tell the leader of it (`views/absences.rs`). A node that is alone goes by its wall clock too (`runtime/pulse.rs`).

**What only a token can help.** A lone node all of whose clocks stood still gets the same input, at the same times, as a sound one whose clients send and close. It must serve those.

**Test.** `the_leader_of_two_learns_that_its_clock_stood_still` in `crates/sim/tests/views.rs`, and `a_pause_that_only_the_wall_clock_shows_counts_on_a_node_that_is_alone`.

**Cost.** A few bytes on each of those messages. If a lone node's wall clock is stepped forward, it drops the requests of closed connections for half a second.

**What is left** is in [1553](1553-retry-without-a-token.md).
