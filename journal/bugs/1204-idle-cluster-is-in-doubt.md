# 1204. `status` is in doubt of an idle cluster that can commit

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. It is what [bug 222](222-not-serving-while-it-commits.md) left.

**How it shows.** The majority needs a node whose reads hang, but which still stores writes. Unless something has committed in the last 1.2 s, no node says that it serves.

**Cause.** No report tells a hung read from a hung write.

**Fix.** An answer to a heartbeat says whether only the reads hang. While the view is live, the leader counts such a node among those that work (`views/leader/majority.rs`). That decides only what nodes say of their health.

**Test.** `an_idle_hub_that_could_commit_with_a_node_whose_reads_hang_says_that_it_serves` in `crates/sim/tests/weak_spots.rs`, with only its mark removed.

**Cost.** A byte in each answer.
