# 194. On a node that is cut off, `SCAN` and `KEYS` are refused eight at a time

**Status:** fixed

**Found by.** A tester of the clients, at 9458b94e.

**How it showed.** Forty clients each sent `SCAN 0` to a node that had lost its majority. Eight were refused every 8 s, so the last could not go to another node for 40 s. A `FLUSHALL` could wait in that queue for as long.

**Cause.** Eight commands over all keys run at once, and each one's 8 s began only when it had its place.

**Fix.** One that has waited half a second for a place reads a key meanwhile, and is refused if that read is (`Host::walk`).

**Test.** `commands_over_all_keys_do_not_queue_to_be_refused` in `crates/redis/tests/redis/faults.rs` takes 20 s without the fix, and allows 12. In the tester's script, all 40 are now refused within 9 s.

**Review.** A tester found that the ninth to the sixteenth still took 16 s: they got the places as those came free, and dropped their reads. Now a read is awaited first. Only the tester's script shows that, for the test's limit is too wide.
The last mend held for another tester, with up to 600 commands over all keys: they were refused within 8.6 s, and never on a sound node.

**Cost.** Two reads a second for each command that waits for a place.
