# 130. An `EXEC` on a missing key fails after some minutes, though nobody wrote it

**Status:** fixed

**Found by.** The outside check of the promises, as fine print (F19).

**How it showed.** The manual said that such an `EXEC` "may fail without cause over 5 minutes after its `WATCH`". In Redis it does not.

**Cause.** The key's placeholder expires, and only another `WATCH` renewed it.

**Fix.** A connection that has watched for over half a minute looks at its keys that often, and renews the placeholders that are in the second half of their lease (`crates/redis/src/session/renewal.rs`).
One can still expire if the node cannot commit for 4 minutes, if a clock is that far ahead, or if read-only users are over their quota. The `EXEC` then fails, which is safe.

**Test.** `a_missing_key_may_be_watched_for_longer_than_its_placeholder_s_lease` in `crates/sim/src/random/redis/watch_bound.rs`. Without the fix its `EXEC` fails.

**Review.** Run on real sockets for 11 minutes. The `EXEC` succeeded on a connection that was idle, on one inside `MULTI`, and on one that had slept in a pop. It failed, rightly, where the key had come and gone.
A later reader switched the fix off, and saw its test fail.

**Cost.** A read of all its watched keys every 38 s, for each connection that watches for so long.
