# 1060. What is sent behind a refused `EXEC` takes its guard away

**Status:** fixed

**Found by.** A tester of the Redis gate, by reading, at d8bfe62d.

**How it showed.** A pipeline had a watched block and a plain one, and both were refused. Sent again, the first committed over a rival's write.

**Cause.** The fix of 838 took the second block for that of a pool's next user, and dropped the marks. A `WATCH`, `UNWATCH` or `DISCARD` did the same.

**Fix.** Until the client can have read the refusal, nothing ends the attempt or begins another.

**Test.** `nothing_that_was_sent_behind_a_refused_block_takes_its_guard_away`.

**Cost.** None.
