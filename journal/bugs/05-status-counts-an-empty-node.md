# 5. `status` counts an emptied node as up, and allows a loss that is fatal

**Status:** fixed

**Found by.** A reader of the views and the operator's commands, at 86b2857.

**How it showed.** A member with no `metrics` address was started on an empty disk. `status` said at once that a node could be lost. One was, and the cluster never served again.

**Cause.** For a node that it could not ask, `status` took "the leader hears it" for "it has caught up". The leader did not know who had.

**Fix.** Each answer to a heartbeat carries the node's condition (`views/condition.rs`), and the leader reports who is sound. A node that cannot be asked is `up` only if it is on that list. The same goes for a member that the operator's file lacks.

**Test.** `status_counts_a_node_with_no_port_only_once_it_has_caught_up` in `crates/cli/tests/operate/health.rs`. With the old `status` it fails, with "status counts a node that has not caught up". The first reproduction no longer shows.

**Review.** Only read: the leader forgets a node's condition whenever it hears of a new process, and `cluster upgrade` does not need such a node to be `up`. Nothing was found. The new `status` was run against nodes of 86b2857, and the old one against a mixed cluster.

**Cost.** A new message, `AckWith`, in format 28. Until a cluster is upgraded to that, such a node is shown as `catching-up`, and never counted.
