# 4110. A standstill outlives the process or the view that it began in

**Status:** fixed

**Found by.** A tester of the core's transactions, on real processes.

**How it showed.** A guest, or a member with no role, is killed or frozen in the standstill of a body whose keys keep expiring. Every write of the cluster waits for 4 s. A planned change of view in a standstill does the same.

**Cause.** A hub that fences a member gives back its priority token, but does not end its hush. A member that loses its session drops its standstill, and tells nobody. The others keep what they have heard for `longest_hush`.

**Fix.** A hub notes which of its members have asked for a hush, and ends those hushes as it fences one (`hub/hushes.rs`). That covers a listing's too. And a member forgets others' standstills with its session, since the next session begins with word of any that goes on.

**Cost.** A listing whose member is fenced, and lives, must ask for its hush again.

**Test.** `bug_4110_a_standstill_ends_with_the_process_that_asked_for_it` and `bug_4110_a_standstill_ends_with_its_view` in `crates/sim/tests/open_bugs/standstills.rs` fail without the fix.
