# 1764. A chain of standstills can starve a writer

**Status:** open

**Found by.** A tester of the fix of [154](154-keys-that-keep-expiring-cost-retries.md), which caused it, with real processes.

**How it shows.** Four workers keep outliving their leases, so one standstill follows another. Two more write one key with bodies of 2.5 s. A guest that is 20 ms away declares that key and needs no time.
It waited 78 s, until the load ended, and 17 later writers overtook it. With no standstills it waited 5 s at most. No answer is wrong.

**Cause.** A writer that gets its turn in a standstill gives it up, and with it its place in the queue (`member/hush.rs::hold_still`). Afterwards a nearer rival asks first, and keeps the key until the next standstill. The writer has not run, so it counts no retry, and never comes to the priority token.

**Proposed fix,** not tried. Have a writer that has given up three turns so ask for the token, whose queue keeps its order through standstills. That must not send a whole backlog there, and procedures, sweeps and `WATCH` turns need care.

**Test.** `a_quick_writer_is_not_overtaken_again_and_again_between_standstills` in `crates/harbor/tests/library/standstill.rs` is expected to fail.
