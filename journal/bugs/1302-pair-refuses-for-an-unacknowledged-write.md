# 1302. A pair refuses to serve for a damaged write that was never acknowledged

**Status:** fixed

**Found by.** The author of [the marks](../marks.md), by reading.

**How it shows.** One member of two has synced a write, and the other has not. The power fails, and that copy is damaged. The pair reports a gap, though it has all that it acknowledged.

**Cause.** One member's mark counts as proof that the write may have been acknowledged.

**Fix.** The two tell each other what they have synced, and each marks only what both hold (`log/marking.rs`). So one mark is proof, even if the other disk was put back. A hole in one log, beyond both marks, no longer counts either.

**Test.** `a_pair_serves_though_a_write_that_only_one_had_synced_is_damaged` in `crates/sim/tests/log/damage.rs` failed before. `a_pair_serves_though_one_has_a_hole_among_writes_that_the_other_never_synced` has the hole, and `crates/core/tests/model/log_end.rs` every state.

**Cost.** One small message each way for each record.
