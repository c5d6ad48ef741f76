# 3018. SIGTERM cuts off the reply of a pop that has committed

**Status:** fixed

**Found by.** A tester who followed other testers' leads, at 4d2deb90.

**How it showed.** A client read the 12 MB reply of one `RPOP` at 4 MB/s, and its node was stopped. It got 7 or 8 of the 12 items, and the list was empty.

**Cause.** A stopping server waited for one second, whether or not a reply was moving. It also shut its sockets for reading, and a connection that had handed all to the kernel shut its own for writing. Linux resets a socket that is shut both ways at any input, and drops what it has yet to send.

**Fix.** The server waits until all connections have ended, or none has sent data for 10 s. A socket that it has shut for reading stays open for writing until all is acknowledged. A second signal ends the wait.

The roles have been handed over by then, so only the process's end is later. A client that never reads costs it 10 s.

**Test.** `bug_3018_a_server_that_stops_sends_the_whole_reply_to_a_slow_reader` in `crates/redis/tests/redis/closing.rs`.
