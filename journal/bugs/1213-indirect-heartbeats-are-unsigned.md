# 1213. Indirect heartbeats and requests for copies are not signed

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. It is what [bug 191](191-relay-speaks-for-another.md) left.

**How it showed.** By reading: even under TLS, a member can answer in the name of a dead node, and so put off its timeout by up to 1.6 s. It can also have copies of another's packets sent through itself.

**Cause.** Only relayed packets and copies carry their sender's signature.

**Fix.** Both are signed (`link/proofs.rs`). A signature alone would let the node between repeat a dead node's last answer. So a heartbeat has the leader's stamp, the answer repeats it, and each counts once for each way.
The leader's signature names no receiver, so it signs once in a round, however many nodes are silent.

**Test.** `an_indirect_heartbeat_counts_only_with_its_senders_key` in `crates/sim/tests/weak_spots.rs`, `a_copy_counts_only_with_its_senders_key` in `reroutes.rs`, and `an_indirect_heartbeat_counts_once_for_each_way` in `link/proofs.rs`.

**Cost.** With TLS, each takes a check of a signature and about 600 bytes, and each answer and request a signature. That was not measured. The node between can still deliver a true one late.
