# 203. After a failed roll call, a forced start goes on alone

**Status:** fixed

**Found by.** A tester of the operator's tools, at 9458b94e.

**How it showed.** Four nodes of nine were left, and one was paused just after the order. The coordinator became a cluster of one, and removed the other three. A slow link did the same, and if the coordinator's disk was empty, all data was lost.

**Cause.** An abandoned attempt forgot who was present, but not that the census had had its time. And the roll call's deadline never grew for a slow pledge. [Bug 187](187-cut-off-after-its-order.md) covered this for the command, but not for the library's `force_start`.

**Fix.** The coordinator remembers whom it has heard, and forces nothing without such a member until that has been silent for 12 s, as the leader does. After a failed attempt the census begins again.
It lasts as long as the failure detector gives a slow node, and asks everybody throughout. Each forced attempt that runs out of time doubles the time of the next, three times at most (`views/bootstrap.rs`).

**Test.** `a_forced_start_whose_roll_call_fails_leaves_out_only_the_dead` in `crates/core/src/views/tests/cold_start.rs` ends with one member without the fix. `a_forced_start_keeps_a_survivor_whose_link_is_slow` in `crates/sim/tests/log/forced.rs` covers slow links. The tester's scripts lose no key and no sound node.

**Review.** It held when a tester ran its case.

**Cost.** The census takes 1.8 s in place of 1 s, and up to 12 s if a member has just died. The library's order lapses after 16 s, and may then need repeating. It does not wait for a node that the census has never heard; the command does, if that node answers it.
