# 1302. A pair refuses to serve for a damaged write that was never acknowledged

**Status:** open

**Found by.** The author of [the marks](../marks.md), by reading.

**How it shows.** One member of two has synced a write, and the other has not. The power fails, and that copy is damaged. The pair reports a gap, though it has all that it acknowledged.

**Cause.** One member's mark counts as proof that the write may have been acknowledged.

**Proposed fix,** not tried. Let a member mark what it knows the other to hold as well. The other's lower mark is not enough, since its disk may have been put back.

**Test.** `a_pair_serves_though_a_write_that_only_one_had_synced_is_damaged` in `crates/sim/tests/log/damage.rs` is expected to fail. It was seen only in the simulator.
