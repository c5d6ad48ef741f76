# 796. The judges of a random run take minutes at 600 nodes

**Status:** fixed

**How it showed.** Seed 866 of `every_promise_holds_under_random_faults` seemed to hang. It has 600 nodes and a long partial partition. It passed after 317 s, for 22 s of simulated time.

**Cause.** The judges look as often as each simulated millisecond. While a partition lasted, `Isolated` searched a node's side for each member of its view, for each node, which is cubic. `Space` and `Stranded` asked all nodes for the newest view, once for each node. `World::leader` built every node's status.

**Fix.** `Isolated` has a table of sides, and counts a view once for each side. That alone gave 82 s. The other two find the view once, and only nodes that claim to lead are asked for their status. That gave 47 s. Each time is one run of a debug build on a busy machine. No verdict changes.

**Test.** None of its own, since only time differs. `harbor sim --seeds 866..867` prints the same report as before.

**Left.** `Standstill` still builds each node's status at each look, and a status goes through all members.
