# 113. The slow log shows idempotency tokens to any user

**Status:** fixed

**Found by.** A developer who followed up [a suspicion](../suspicions.md) of the first readers.

**How it showed.** A slow `ONCE` was listed with its token. A user who may write could fetch its reply with that, or use up the token of one that had failed.

**Cause.** The token is part of its receipt's key, and that was named like any other.

**Fix.** A transaction's list of names has only the start of such a key, without the token. The library's tokens were never named.

**Test.** `the_slow_log_does_not_show_tokens` in `crates/redis/tests/redis/security.rs`. Without the fix the token is there.

**Review.** Run. Beside slow commands with tokens, a viewer read the slow log, the hottest objects, the metrics, `KEYS`, `SCAN`, `CLIENT LIST` and `INFO`. No token was there, nor in the node's log.
A later reader switched the fix off, and saw its test fail.

**Cost.** The list of the hottest objects cannot name a receipt.
