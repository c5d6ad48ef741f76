# 903. A request of 7 MB is refused as over 32 MiB

**Status:** fixed

**Found by.** A tester of Redis commands.

**How it shows.** An `RPUSH` of 1,020,000 items of one byte closes the connection. A block of 250,000 small commands gets `EXECABORT`.

**Cause.** `resp/parser.rs` adds 32 bytes for each argument, and `Block::queue` more for each command. The manual does not say so. Watched keys are weighed alike.

**Fix.** The limits on a request, a block and watched keys count each argument as it is sent, with its framing (`sent_bytes`). That bounds their number too, so no further limit is needed. Buffers are still charged with the weight.

**Test.** `a_block_of_7_mb_may_have_a_million_small_arguments` in `crates/redis/tests/redis/open_bugs.rs`. Also `the_limit_counts_the_bytes_that_were_sent` in `crates/redis/src/resp/parser.rs`.

**Cost.** A request or block of 32 MiB in tiny arguments takes several times that in memory, of the shared buffers.
