# 157. A script that only reads a large collection waits for writers

**Status:** open

**Found by.** A tester of the core, as a lead.

**How it showed.** `EVAL_RO` read one field of a hash of 2,000, and kept to its `KEYS`. It waited for as long as a writer held that key, while `HGET` was answered at once. The manual says that such a script waits for no writer.

**Cause.** A snapshot has only the objects that were declared. The node [foresees](../collections.md#foresight) the parts that a command will need, but cannot know which field a script will read. So the script outgrows its snapshot, and takes a turn.
By reading, so does a library transaction that declares only the collection's key. The manual says as much of other reads, such as `HGETALL`, but then promises more under "Reads".

**Tried.** No fix is built. Homes keep no old versions, so a snapshot cannot be extended. The reader could begin again on a wider one, but a busy writer may move the parts each time, so it would still need the turn to keep its bound on retries.
The answer is right, and the wait is bounded as any other.

**Test.** `a_script_that_reads_a_large_hash_waits_for_no_writer` in `crates/redis/tests/redis/large.rs` is expected to fail.

**Review.** None yet.

**Cost.** None.

**Known issue.** A script that only reads, but looks into a large collection, may take a turn: it then waits for writers of that key, and delays them. `HGET`, `HMGET` and their kin do not, in a `MULTI` block either, once the node has met the collection.
