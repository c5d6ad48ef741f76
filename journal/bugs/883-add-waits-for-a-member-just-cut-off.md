# 883. An `add` that begins just after a member is cut off waits for minutes

**Status:** fixed

**Found by.** A tester of changes of membership.

**How it shows.** The command is meant to be refused while a member is down. Given before the leader has noticed the cut, it had not answered after 300 s.

**Cause.** `crates/admin/src/cluster/growth.rs` looks for members that are down before it gives its order, and never while it waits.

**Fix.** `add` and `replace` look again in each round of their waits. They fail once a member that has yet to store the order has been down for ten seconds, and name it. The order stays stored, as after an interruption.

**Test.** `an_add_that_begins_just_after_a_cut_is_refused` in `crates/cli/tests/operate/open_bugs/members.rs` failed before.
