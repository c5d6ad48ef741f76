# 903. A request of 7 MB is refused as over 32 MiB

**Status:** open

**Found by.** A tester of Redis commands.

**How it shows.** An `RPUSH` of 1,020,000 items of one byte closes the connection. A block of 250,000 small commands gets `EXECABORT`.

**Cause,** by reading. `resp/parser.rs` adds 32 bytes for each argument, and `Block::queue` more for each command. The manual does not say so. Watched keys are weighed alike.

**Proposed fix,** not tried. Count the bytes that were sent, and give the number of arguments a published bound of its own.

**Test.** `a_block_of_7_mb_may_have_a_million_small_arguments` in `crates/redis/tests/redis/open_bugs.rs`.
