# 1213. Indirect heartbeats and requests for copies are not signed

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 191](191-relay-speaks-for-another.md) left.

**How it shows.** By reading: even under TLS, a member can answer in the name of a dead node, and so put off its timeout by up to 1.6 s. It can also have copies of another's packets sent through itself.

**Cause.** Only relayed packets and copies carry their sender's signature.

**Proposed fix.** Sign these two as well.

**Test.** `an_indirect_heartbeat_counts_only_with_its_senders_key` in `crates/sim/tests/weak_spots.rs` is expected to fail.
