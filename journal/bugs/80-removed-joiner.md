# 80. A removed node becomes a member, and stopping it stops the cluster

**Status:** fixed

**Found by.** A reader of the views and the operator's commands, at 86b2857.

**How it showed.** An `add` could not finish, and the operator removed the joiner. The command said so, but the node joined once it could be reached.

**Cause.** The joiner was in no view, so `remove` took its work for done, and sent nothing.

**Fix.** Nodes report whom the log awaits, and whom it has seen off. `remove` waits until the log has seen the node off. That is logged even for a node that was never added, so no late order can add it.

**Test.** `a_joiner_that_is_removed_does_not_join_later` in `crates/cli/tests/operate/founding.rs`, and `a_node_that_is_removed_before_it_joins_never_does` in `crates/core/src/views/tests/membership.rs`. Without the fix both fail: the node joins. The reproduction, with `harbor found` added to its set-up, no longer shows.

**Review.** Read, and run on a cluster with nodes of 86b2857, where `remove` and `replace` of members end. Nothing was found.

**Cost.** Two more fields in a node's status. Before format 28, `remove` settles for having given the order, and for no node saying that the log awaits the joiner.
