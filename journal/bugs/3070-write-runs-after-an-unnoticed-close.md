# 3070. A Redis write runs though its client's close had reached the node

**Status:** fixed

**Found by.** A tester of the clients, at 4d2deb90. It had been seen in 3 of 53 tries, and filed with [1553](1553-retry-without-a-token.md).

**How it showed.** A client waited for 2 s behind a held key, and closed. The key came free 0.2 s later, while other clients kept the connections' loop busy. Of 96 such writes, 80 ran.

**Cause.** Only the connection's own task looked for such a close. The body runs on another thread, and asked the socket only in an outage.

**Fix.** After a long wait, a write's last step asks the socket. If that is closed, the run ends with nothing changed, and the task judges the close before it is tried again. The body cannot judge it: a last short request makes the client a sender, and under TLS only the task can tell one from an alert. Flushes and shared appends do the same. A pop that has slept asks too, and takes nothing.

It costs one system call, after a wait of half a second. If the loop stands still from before that half second until after the close, the client still passes for a sender.

**Test.** `bug_3070_a_write_does_not_run_after_a_close_that_its_task_has_yet_to_notice` and the one after it, in `crates/redis/tests/redis/late_closes.rs`.
