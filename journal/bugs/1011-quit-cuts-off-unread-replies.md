# 1011. After `QUIT`, replies that are not read in 10 s are thrown away

**Status:** fixed

**Found by.** A tester of clients' buffers, at 370d2925.

**How it showed.** A client sent 20 pops of 1 MB and `QUIT`, and read 25 s later. It got four, and the list was empty.

**Cause.** Closing had a deadline of its own, whether or not anybody waited.

**Fix.** A closing connection is judged like any other. It also reads and discards input until the kernel has sent all, since a reset would drop the rest.

**Elsewhere.** A half close and a protocol error end in the same way. A client that has not logged in has 10 s.

**Test.** `replies_that_are_owed_at_quit_wait_for_a_late_reader`.

**Cost.** A client that quits and never reads keeps its slot, as an idle one does.
