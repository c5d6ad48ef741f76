# 265. A client's socket takes the place of a stream that the program has closed

**Status:** fixed

**Found by.** A tester, by reading. It was left of [bug 229](229-file-becomes-stderr.md).

**How it showed.** A program that served Redis or HTTP clients closed a standard stream. The next client's socket got its number. With stderr, what the program printed would go to that client.

**Cause.** Those two listeners did not fill the standard streams before they accepted.

**Fix.** They do, as the peers' listener does.

**Test.** `no_client_takes_the_place_of_a_stream_that_the_program_has_closed` in `crates/redis/tests/redis/library.rs` fails without the fix.

**Review.** A tester saw HTTP clients take descriptors 0 to 2 of a Python program on the old build, and not on the new. The Redis port was only read.

**Cost.** Some six system calls for each new client.
