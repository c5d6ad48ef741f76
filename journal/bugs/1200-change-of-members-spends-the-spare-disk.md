# 1200. During a change of members, an even cluster has no disk to spare

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925.

**How it shows.** Five nodes become six. If two disks and the power are lost before the next checkpoint, the cluster may need all six to start, where five should do. Nothing is lost.

**Cause.** `may_keep_code` in `crates/core/src/types/quorum.rs` kept the old code if that survived the largest minority, but a cold start of an even cluster spares one member more.

**Fix.** It now counts that member. By itself that would make every change to an even size a rewrite, which pauses commits for 25 to 46 s at 12 million keys. But the arithmetic supposes a bare write quorum, and most epochs are on every disk. So the root counts the holders in the members' reports, and keeps the code if each epoch is on enough of them (`log/recovery/rewrite.rs`). Before it plans a rewrite, it waits a timeout for late reports.

**Options.** A view with a larger write quorum and a checkpoint, before each such change, would never pause. It doubles the time of every change, and was not built.

**Test.** `an_epoch_that_keeps_its_code_outlasts_all_that_an_even_cluster_may_start_without` in `crates/sim/tests/weak_spots.rs`, and `a_cluster_that_has_just_become_even_starts_without_one_beside_a_lost_minority` in `crates/sim/tests/log/resizing.rs`. `crates/core/tests/model/spans.rs` checks the rule, and fails without the count.

**Cost.** A change to an even size pauses for a rewrite if too many members have missed some epoch that the log still needs. From three to four, one is too many. So they [fill their gaps first](../resizing.md#a-spare-disk-beforehand).
