# 883. An `add` that begins just after a member is cut off waits for minutes

**Status:** open

**Found by.** A tester of changes of membership.

**How it shows.** The command is meant to be refused while a member is down. Given before the leader has noticed the cut, it had not answered after 300 s.

**Cause.** `crates/admin/src/cluster/growth.rs` looks for members that are down before it gives its order, and never while it waits.

**Proposed fix.** Look again in each round of the wait.

**Test.** `an_add_that_begins_just_after_a_cut_is_refused` in `crates/cli/tests/operate/open_bugs/members.rs` is expected to fail.
