# 270. A script that only reads waits for writers when its text is new

**Status:** open

**Found by.** A tester.

**How it showed.** A body held a key for 2 s. `EVAL_RO` of a new text on that key took 2 s, and of a known text no time. By reading, a known text waits too when it is renewed, once a day. The answer is right.

**Cause.** `script::eval` stores the text in the script's own transaction. That write leaves the snapshot, so the script takes a turn on all its keys.

**Tried.** No fix was built. The text could be stored by a transaction of its own, before the reply. But the script quota, the memory limit's second try, and the splitting of a batch that fails all
count on its being part of the script's job. That change seemed riskier than a wait that `SCRIPT LOAD` avoids.

**Test.** `a_script_that_only_reads_keeps_to_its_snapshot_though_its_text_is_new` in `crates/redis/tests/redis/readers.rs`, which is expected to fail.

**Review.** None, as there is no fix.

**Cost.** None.
