# 807. An evicted node that merely boots helps to start a second cluster

**Status:** fixed

**Found by.** A tester of suspected losses, on real processes.

**How it showed.** Node 3 of four died and was evicted, and two nodes were added. After a power cut two hosts of the five were put back, and node 3's machine booted with them. The three served an old value, and acknowledged a write.

**Cause.** The bound on growth went by the size of each earlier membership, as if the disks of those who had left it were gone. A node that is removed while it is down never hears of that.

**Fix.** The bound counts only those who stay, and holds for removals too. [The journal](../removed-nodes.md) has the rule and the model.

| Elsewhere | Verdict |
|---|---|
| A dead machine that was replaced, and comes back | The same rule |
| Removed nodes whose hosts are all restored from snapshots | The same rule. Past the bound, such snapshots are among the copies that the operator's word covers |

**Test.** `an_evicted_node_that_boots_does_not_help_old_disks_to_start` and `removed_nodes_on_old_copies_do_not_start_without_the_last_member` in `crates/core/src/views/tests/growth.rs`, and the model.

**Cost.** `--old-copies-destroyed` is asked for sooner, and by `remove` and `replace` too. `Admin::remove_nodes` returns a `Result`.
