# 4203. A read-only guest can read tokens' results, and delay a key's writers

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it.

**How it shows.** Any guest can read every object, and so the stored results of other users' tokens and procedures. One that may only read can lock a key, and so hold its writers up for a third of the time, and for up to a minute at a stretch. [The manual](../../docs/guests.md#what-remains) says so.

**Cause.** A hub cannot tell a receipt from any other object. And a reader that confirms or waits needs a turn, which it keeps for its whole time limit. The ration (`hub/guests/resting.rs`) charges for that only afterwards.

**Proposed fix,** not tried. Seal a receipt's result with its token. Take a read-only guest's turn away after a turn's deadline, as from an undeclared body, at the price of its bound on retries.

**Test.** `bug_4203_a_guest_that_may_only_read_holds_no_writer_up` in `crates/sim/tests/open_bugs/older.rs` is expected to fail. It shows the delay.
