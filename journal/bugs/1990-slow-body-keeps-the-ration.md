# 1990. What a slow body has committed early keeps others from the ration

**Status:** fixed

**Found by.** A tester of the fix of [1741](1741-burst-outruns-the-reserve-on-the-disks.md), which caused it, on real processes.

**How it shows.** Three nodes have 250 MB free each. A few clients run `WATCH` loops on values of 900 KB. Small writes of other keys then wait for those clients, for up to a second.

**Cause.** A transaction keeps its share of the budget until it ends. `WATCH` commits its key's mark early, with the value, and then waits for its client. The usual budget has room for many such shares, but one can take a whole ration.

**Fix.** Once early writes are durable, their share counts only against the usual budget (`admission/budget.rs`).

The longest wait of those writes fell from 970 ms to about 300, against 200 with ample disks. Contended loops on such large values are still slower under a ration: one attempt in a hundred took 3 to 4 s, against about 1 s at most. We did not trace that. Probably a sleeper keeps its share while it queues for its key.

**Not tried.** To take the share back. The transaction might then wait for the budget twice, and lose a run each time.

**Test.** `bug_1990_what_a_slow_body_has_committed_early_takes_none_of_the_ration` in `crates/sim/tests/log/room.rs`.

**Cost.** More transactions can have a share at once, and their last records wait for no ration. The hub's brake still holds those.
