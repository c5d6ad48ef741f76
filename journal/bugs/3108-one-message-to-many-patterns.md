# 3108. One message to many patterns stops a node's Redis port for 20 s

**Status:** fixed

**Found by.** A tester of roles and bad input, at 4d2deb90.

**How it showed.** One connection had 40,000 patterns that matched, and a program published one record of 15 KB.

**Cause.** The relay made the JSON, and copied it, once for each pattern. It held the lock of the audiences, and could not pause within a message.

**Fix.** The relay makes the JSON once, and gives each connection one reference. The connection tries its own patterns, and writes a message for each only as its client reads.

**Test.** `bug_3108_a_message_to_many_patterns_waits_for_its_own_reader_alone` in `crates/redis/tests/redis/bounds.rs`.
