# 157. A script that only reads a large collection waits for writers

**Status:** open

**Found by.** A tester of the core, as a lead.

**How it showed.** `EVAL_RO` read one field of a hash of 2,000, and kept to its `KEYS`. It waited for as long as a writer held that key, while `HGET` was answered at once. The manual says that such a script waits for no writer.

**Cause.** A snapshot has only the objects that were declared. The node [foresees](../collections.md#foresight) the parts that a command will need, but cannot know which field a script will read. So the script outgrows its snapshot, and takes a turn.
By reading, so does a library transaction that declares only the collection's key. The manual says as much of other reads, such as `HGETALL`, but then promises more under "Reads".

**Tried.** Narrowed. A script that only reads, and lacks parts, now ends its run and begins again on a snapshot that has them too (`Batch::commit`). Nothing of the old snapshot is kept, so no writer can make it lose.
It does so 16 times at most, and only while it has computed for under 50 ms. Then it takes a turn, as before.

What is left cannot be mended without old versions, which homes do not keep. A snapshot cannot be extended, and what a script wants next may depend on values that a busy writer changes each time.
So the reader must either begin again without bound, or take a turn. The answer is right, and the wait is bounded as any other.

**Test.** `a_script_that_reads_a_large_hash_waits_for_no_writer` in `crates/redis/tests/redis/large.rs` failed before. `a_script_that_reads_thousands_of_fields_one_by_one_waits_for_no_writer` is expected to fail.

**Review.** A tester checked sums beside writers, and reads behind a turn, on real processes. Scripts with 4 to 12 lookups did not wait, and those with 20 did.

**Cost.** Each such lookup waits for a snapshot, and not for a turn. While others write, that is about a commit. The script runs up to 17 times. No format changes.

**Known issue.** A script that only reads may take a turn if it looks into large collections over a dozen times, or for over 2,000 parts at once, or after 50 ms of computing: it then waits for writers of those keys, and delays them. So may a library transaction that reads a large collection. Use `HMGET` and its kin, which are one lookup.
