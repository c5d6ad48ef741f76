# 841. A hash under the empty key ends the sparing of closed clients

**Status:** fixed

**Found by.** A tester of the Redis port, at 370d2925.

**How it showed.** A pause dropped 83 of 100 scripts, a second after their client had closed.

**Cause.** The node's test read was of the empty key, as a string.

**Fix.** It reads a reserved key.

**Test.** `a_probe_does_not_depend_on_what_users_have_stored`.

**Cost.** None.
