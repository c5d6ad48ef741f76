# 104. Transactions fail while a start loads a long log

**Status:** fixed

**Found by.** A reader of the log's fixes.

**How it showed.** After a power cut the nodes took 20 s to load their logs. Transactions failed with `Unavailable` after 8 s, though the faults had stopped.

**Cause.** Only a hub's word renewed a member's lease, and there is no hub until enough nodes have loaded.

**Fix.** A node whose load gets further renews its own lease, if it hears a leader, and tells that leader. While no view is live, the leader passes that on to all. A load that hangs renews nothing.

**Test.** `transactions_wait_for_a_long_load_of_the_log` in `crates/sim/tests/log/recovery.rs`. Without the fix it fails with `Unavailable`. `transactions_do_not_wait_for_a_load_that_hangs` checks the other side.

**Review.** Run. The first fix let transactions hang: nodes that died in each load, and were started again, renewed every lease for ever.
Now only a node's first 4 loads count, until a view is live again (`views/loading.rs`). `transactions_do_not_wait_for_ever_for_nodes_that_die_in_each_load` failed before. By reading, no older build is sent the new message.

The limit of four loads was then read by another, who found nothing.

**Cost.** One more control message, in format 28. In format 27 a node waits only for its own load. A single read must still end within a lease. Nobody waits for a node's fifth load in a row.
