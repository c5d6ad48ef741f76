# 906. `HEAD /health` and `HEAD /ready` ask for a password

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A monitor that probes with `HEAD` gets 401 from a sound node that has users.

**Cause.** `Endpoint::answer` lets only `GET` through to those two.

**Fix.** It lets `HEAD` through too.

**Test.** `a_probe_by_head_needs_no_password` in `crates/cli/tests/operate/odd_input.rs` fails without the fix. The tester's script no longer shows the bug.

**Cost.** None.
