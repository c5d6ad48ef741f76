# 140. A client that reads steadily loses replies after `QUIT`

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A client sent 40 `GET`s of 1 MB and `QUIT`, and read at 2 MB a second. It got 25 or 26 replies. Redis sent all.

**Cause.** A connection that closes had 10 s in all to send what it owed (`Socket::send_all`).

**Fix.** It has 10 s for each MiB, as any other connection has.

**Test.** `a_client_that_reads_steadily_gets_every_reply_before_its_quit` in `crates/redis/tests/redis/limits.rs`. Without the fix the connection ends early.

**Review.** A tester's slow readers got every reply after `QUIT`, a half-close and a protocol error. One that stalled was closed.

**Cost.** A closing connection may keep its buffer of up to 64 MiB for longer.
