# 38. One legal `MULTI` block freezes a node's Redis port

**Status:** fixed

**Found by.** A reader of the Redis layer, and a reader of access control and input, at 86b2857.

**How it showed.** After the `EXEC` of a block of 7 MB on a large set, another client's `PING` got no answer in 70 s.

**Cause.** Each guess at a part searched all the guesses before it, on the loop that serves the connections. Their number was bounded only between jobs, and a block is one job.

**Fix.** The bound of 2,048 parts holds within a job too. The body discovers the rest.

**Test.** `a_block_guesses_at_only_so_many_parts` in `crates/redis/src/session/tests.rs`. Without the fix it counts 12,800 parts. Neither reproduction shows now.

**Review.** Read: the bound is checked for each key, so one command can pass it only by its own guesses. Nothing was found.
Later run: blocks with one command of 200,000 members or 180,000 keys, and one of 200,000 commands. Another client's `PING` took 40 ms at most.

**Cost.** A block that needs more parts than that takes more trips.
