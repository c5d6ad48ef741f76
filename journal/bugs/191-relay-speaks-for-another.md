# 191. A node that relays can speak for any other

**Status:** fixed

**Found by.** A reader of the fix of [bug 135](135-no-leader-reaches-everybody.md).

**How it showed.** By reading. With TLS, a peer that claims to be node 7 must show node 7's certificate. But whoever held any node's key could send a relayed packet in node 7's name, a vote too.
The copies of a [reroute](../stalled-links.md) had the same flaw, and are older.

**Cause.** A connection vouches only for the last hop. The sender's id inside the packet was taken on that node's word.

**Fix.** With TLS, a node signs whatever it sends by way of a third, and adds its certificate (`link/proofs.rs`, and `tls/signatures.rs` in the library). The signature covers the cluster, the receiver and the node between.
A packet without such proof is dropped, and counted as a rare event.

**Test.** `a_relayed_packet_counts_only_with_its_senders_key` in `crates/sim/tests/relays.rs`, and `a_copy_counts_only_with_its_senders_key` in `reroutes.rs`, fail without the check.
In the library, `only_its_own_key_signs_for_a_node` tries forged proofs, and `signed_packets_go_around_dead_links` runs real nodes.

**Review.** A tester found that it held with keys of P-256 and RSA-4096, and in a cluster mixed with 86b2857 under TLS. Nothing was forged in those runs.

**Cost.** With TLS, each relayed packet and each copy takes one signature, one check of it, and about 600 bytes. That was not measured at full size. It needs format 28: in format 27, copies are not signed.
The node between still sees what it passes on, and can lose, delay or repeat it. Indirect heartbeats and requests for copies were [signed later](1213-indirect-heartbeats-are-unsigned.md). Nodes are still assumed not to lie in their own names.
