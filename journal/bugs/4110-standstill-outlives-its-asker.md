# 4110. A standstill outlives the process or the view that it began in

**Status:** open

**Found by.** A tester of the core's transactions, on real processes.

**How it shows.** A guest, or a member with no role, is killed or frozen in the standstill of a body whose keys keep expiring. Every write of the cluster waits for 4 s. A planned change of view in a standstill does the same.

**Cause.** A hub that fences a member gives back its priority token, but does not end its hush. A member that loses its session drops its standstill, and tells nobody. The others keep what they have heard for `longest_hush`.

**Proposed fix,** not tried. End a member's hushes with its session.

**Test.** `bug_4110_a_standstill_ends_with_the_process_that_asked_for_it` and `bug_4110_a_standstill_ends_with_its_view` in `crates/sim/tests/open_bugs/standstills.rs` are expected to fail.
