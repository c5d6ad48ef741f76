# 157. A script that only reads a large collection waits for writers

**Status:** fixed

**Found by.** A tester of the core, as a lead.

**How it showed.** `EVAL_RO` read one field of a hash of 2,000, and kept to its `KEYS`. It waited for as long as a writer held that key, while `HGET` was answered at once. The manual says that such a script waits for no writer.

**Cause.** A snapshot has only the objects that were declared. The node [foresees](../collections.md#foresight) the parts that a command will need, but cannot know which field a script will read. So the script outgrows its snapshot, and takes a turn.
By reading, so does a library transaction that declares only the collection's key. The manual says as much of other reads, such as `HGETALL`, but then promises more under "Reads".

**Tried first.** A script that lacked parts ended its run, and began again on a snapshot that had them too, 16 times at most. Scripts with 4 to 12 lookups did not wait, and those with 20 did.
Each lookup cost about a commit. That is now taken out.

**Fix.** A reader [goes on in its snapshot](../reading-on.md), for which the homes keep old values.

**Test.** `a_script_that_reads_thousands_of_fields_one_by_one_waits_for_no_writer` and `a_script_that_reads_a_large_hash_waits_for_no_writer`, in `crates/redis/tests/redis/large.rs`.
