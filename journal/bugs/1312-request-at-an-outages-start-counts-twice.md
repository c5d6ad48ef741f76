# 1312. A Redis request at the start of an outage can count twice

**Status:** open

**Found by.** The author of the fix of [835](835-abandoned-requests-commit-after-an-outage.md), by reading.

**How it shows.** A client sends a write in the first 500 ms of an outage, gives up, and sends it again. Both commit. So may a run that had passed its last check when its node was paused, or one whose client's close has not arrived. `ONCE` prevents it.

**Cause.** An answer of the cluster counts as proof for 500 ms, and a record that has left cannot be taken back.

**Proposed fix,** not tried. Make a read before every write, or [ask for the proof in the core](../abandoned-requests.md#where-the-proof-is-asked-for). Nothing but a token can help a request whose record left before the fault.

**Test.** `a_write_that_is_sent_just_after_an_outage_has_begun_and_then_again_counts_once` in `crates/redis/tests/redis/refusals.rs` is expected to fail. It was seen only there, with a staged outage.
