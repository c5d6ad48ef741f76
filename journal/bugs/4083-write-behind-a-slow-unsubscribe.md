# 4083. A write behind a slow `UNSUBSCRIBE` runs after its client gave up

**Status:** fixed

**Found by.** A tester of this round's fixes to the Redis port, on real processes. 4d2deb90 has it too.

**How it showed.** A subscriber that was far behind sent `RESET` and `INCR`, waited for 2 s, and closed. The `INCR` ran seconds later, so its retry counted twice. The fix of 3017 had made leaving wait too.

**Cause.** Nothing timed the close during those waits, nor while earlier messages were sent and the request lay unread, since they use the socket themselves. The next transaction took it for a sender's.

**Fix.** `BusyWait` notes when the connection was last open, and judges at the wait's end. A client that has sent more meanwhile still counts as a sender. It costs a subscriber two system calls for each such command, and for each batch of messages.

**Test.** `bug_4083_a_write_behind_a_slow_reset_is_withdrawn_when_its_client_gives_up` in `crates/redis/tests/redis/late_closes.rs`.
