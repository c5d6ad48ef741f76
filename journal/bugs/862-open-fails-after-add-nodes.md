# 862. `Harbor::open` fails for good after two calls of `add_nodes`, which also pass the bound on growth

**Status:** fixed

**Found by.** A tester of suspected losses, on real processes.

**How it showed.** A program of `Harbor::open` asked for two joiners, one in each call, and got `Ok` twice. Every later `open` waited for them, though the node has no socket.
Two calls in a row also took three nodes to an order for seven, and a call just after a start could be refused wrongly.

**Cause.** `add_nodes` judged by the view last entered, and by the orders that the log had stored. It knew nothing of its own earlier call, and never asked whether the node could be reached.

**Fix.** The core says what its log would be with the orders that it still holds (`Node::forecast`). `Admin` judges by that, and gives the order under the same lock.
An add is refused if a node has no `peer` address, also over HTTP. And a node with no network waits for no joiner, so a directory that 370d2925 has shut opens again.

| Elsewhere | Verdict |
|---|---|
| Two different nodes each order joiners within the bound | The leader keeps the bound, and `status` says what the joiners wait for. It does not drop the order: `replace` needs to store one that passes the bound until its node leaves |

**Test.** `a_node_with_no_address_takes_no_joiners_and_opens_again` and `an_order_that_is_still_on_its_way_counts_toward_the_bound_on_growth` in `crates/harbor/tests/library/membership.rs`.
`a_lone_node_with_no_address_does_not_wait_for_joiners` in `crates/core/src/views/tests/founding.rs`.

**Cost.** `add_nodes_with_old_copies_destroyed` now returns a `Result`.
