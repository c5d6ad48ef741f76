# 906. `HEAD /health` and `HEAD /ready` ask for a password

**Status:** open

**Found by.** A tester of the operator's tools.

**How it shows.** A monitor that probes with `HEAD` gets 401 from a sound node that has users.

**Cause.** `Endpoint::answer` lets only `GET` through to those two.

**Proposed fix.** Match `HEAD` too.

**Test.** None yet.
