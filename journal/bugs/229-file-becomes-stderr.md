# 229. With stderr closed, what a program prints overwrites a node's files

**Status:** fixed

**Found by.** A tester, as a lead in the review of [bug 197](197-unwritable-log-kills-the-loop.md). A developer reproduced it.

**How it showed.** A Python program was started with stderr closed, and had a file open while it started its node. Raft's file then became descriptor 2, and lines of the log were written into it, in 5 runs of 6.
The lone node still started again with its data. A segment became descriptor 2 as well, and only direct I/O kept the lines out of it.

**Cause.** A new descriptor gets the lowest free number. A Rust program fills the standard three as it starts, but an interpreter does not, and any program may close them later.

**Fix.** Before a node opens its directory, a file in it, a backup's draft or a link to a peer, it opens `/dev/null` in place of each of the three that is closed (`os/standard_streams.rs`).

**Test.** `test_no_file_of_a_node_takes_the_place_of_a_closed_stream` in `python/tests/test_process.py` fails both ways without the fix.

**Review.** A tester found that it held with streams closed before the start, after it, and again and again.
But Python's mailbox (an eventfd) could still take a closed stream's number. That is mended: `test_no_mailbox_of_an_event_loop_takes_the_place_of_a_closed_stream` failed first.
So could a Redis or HTTP client's socket: [bug 265](265-client-becomes-stderr.md).
The mailbox's mend held for another tester, in seven ways of closing the streams.

Much later the first test failed once, on a busy machine: the outer marks became descriptor 0. The streams were filled before that file was written and synced, and it was opened only afterwards.
A node's files are now moved away if they get such a number, and a unit test closes a stream at just that moment. A line that is printed in the instant before the move could still reach the file.

**Cost.** Three system calls for each file and link. A program that closes a stream while a node runs may find it open again.
