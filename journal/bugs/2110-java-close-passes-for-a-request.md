# 2110. Under TLS 1.3, a Java client's write counts twice

**Status:** fixed

**Found by.** A reader who set our assumptions beside the JDK's source, and then ran it.

**How it showed.** With no fault, a client waited for 2 s behind a held key, closed, and tried again. `INCR` answered 2, in 9 calls of 9, and with Jedis in 3 of 3. Under TLS 1.2 it did in none of 6.

**Cause.** The fix of [1921](1921-timed-out-pipeline-counts-again.md) allowed 24 bytes for a closing alert, and took more for a further request. The JDK sends two alerts and pads each, which makes 80. Any client may pad.

**Fix.** While a command waits, the socket decrypts what has come, and counts the plain bytes (`Socket::decrypt_ahead`). The rule of sizes is gone. What had been read ahead was also counted in pieces, and is now in bytes.

| Option | Verdict |
|---|---|
| Allow for more bytes | A sender's short last request would pass for a close, and be withdrawn |
| Decrypt only once the close has come | It holds no input meanwhile. But an alert may come a look before the close, so the time of every arrival would have to be kept. Not built |
| **Decrypt at each look** | Chosen. It stops at 8 MiB until the client has closed, so a long load is still held back |

**Test.** `a_close_that_is_longer_than_a_request_is_not_taken_for_one` in `crates/redis/tests/redis/abandoned_tls.rs`.

**Cost.** A connection that waits may hold 8 MiB more of the node's buffers. What happens if those are full is [2184](2184-close-behind-undecrypted-input.md).
