# 270. A script that only reads waits for writers when its text is new

**Status:** fixed

**Found by.** A tester.

**How it showed.** A body held a key for 2 s. `EVAL_RO` of a new text on that key took 2 s, and of a known text no time. By reading, a known text waits too when it is renewed, once a day. The answer is right.

**Cause.** `script::eval` stores the text in the script's own transaction. That write leaves the snapshot, so the script takes a turn on all its keys.

**Fix.** A batch that declares only reads, and has only such texts to write, leaves them out. A transaction of their own stores them before the reply (`keyspace/script_texts.rs`).
If that fails, so does the batch, which has changed nothing. So the script quota, the memory limit's second try and the splitting of a batch work as before. We had feared that they could not.

**Test.** `a_script_that_only_reads_keeps_to_its_snapshot_though_its_text_is_new` in `crates/redis/tests/redis/readers.rs`.

**Cost.** None: it was a snapshot and then a turn before, too. In a full cluster the second try still takes a turn.
