# 1210. A flood of connections pushes out a caller that has not yet logged in

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 51](51-stranger-hellos.md) left.

**How it shows.** A stranger opens connections faster than a sound caller can greet. The caller's is closed to make room. Links that stand are safe.

**Cause.** All who have not yet shown who they are share one set of places, whatever their address.

**Proposed fix.** Close a connection of the address that has most. A flood from many addresses would remain.

**Test.** `many_connections_from_one_address_do_not_push_out_a_caller_from_another` in `crates/cli/tests/operate/open_bugs/security.rs` is expected to fail.
