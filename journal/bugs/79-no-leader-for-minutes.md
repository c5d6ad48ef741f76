# 79. 130 of 600 crash, and no leader is chosen for 173 s

**Status:** fixed

**Found by.** A reader of the views and the operator's commands, at 86b2857.

**How it showed.** The leader and those first in line for its place crashed together. The rest refused everything for minutes.

**Cause.** A node's wait before it stands for election grows with the square of its rank, so that hundreds never campaign at once. Nothing shortened it when those ahead were dead.

**Fix.** A node that has heard neither a leader nor a candidate for three timeouts calls about log N members with lower ids. If none is sound it stands at once (`views/lookout.rs`). The lowest survivor always does, and few others. Only the time of a campaign changes, and not who may vote or win.

**Test.** `a_leader_is_chosen_within_the_lease_though_the_first_in_line_have_crashed` in `crates/sim/tests/health.rs`, with 149 of 300. Without the fix it gets `Unavailable`. The first reproduction now commits after 1.9 s, with 130 of 600 crashed and with 299.

**Review.** Only read, for partial partitions. A node that stands early still asks for pre-votes, so it deposes nobody. One whose calls are answered by a node that cannot win waits for its turn, as before. Nothing was found.

**Cost.** While a large cluster has no leader, each node far down the line sends up to ten calls every 1.2 s, and opens links for them.
