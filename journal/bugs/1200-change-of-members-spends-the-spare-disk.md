# 1200. During a change of members, an even cluster has no disk to spare

**Status:** open

**Found by.** A reader of the project's records at 370d2925. [Resizing](../resizing.md#what-it-costs) lists it as a cost.

**How it shows.** Five nodes become six. If two disks and the power are lost before the next checkpoint, the cluster may need all six to start, where five should do. Nothing is lost.

**Cause.** `may_keep_code` in `crates/core/src/types/quorum.rs` keeps the old code if that survives the largest minority, but a cold start of an even cluster spares one member more.

**Proposed fix.** Compare with half the members. Such changes then rewrite the state, which pauses commits for 25 to 46 s at 12 million keys.

**Test.** `an_epoch_that_keeps_its_code_outlasts_all_that_an_even_cluster_may_start_without` in `crates/sim/tests/weak_spots.rs` is expected to fail. It checks the rule's arithmetic. One story in the simulator did start without the sixth member.
