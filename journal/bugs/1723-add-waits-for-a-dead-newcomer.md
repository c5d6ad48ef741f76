# 1723. `cluster add` waits in silence for a new member that has died

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Of two new nodes, the first died after its step, and was evicted. The command printed nothing more for 75 s, and would have failed after ten minutes.

**Cause.** Its last wait was for every joiner to be ready.

**Fix.** After ten seconds it gives up one that is down or no member, and says so.

**Test.** `an_add_does_not_wait_for_a_new_member_that_has_died` in `crates/cli/tests/operate/open_bugs/members.rs`.
