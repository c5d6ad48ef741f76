# 2184. Under TLS, a write counts twice if its client's close lies behind input that has no room

**Status:** fixed

**Found by.** The developer of the fix of [2110](2110-java-close-passes-for-a-request.md), by reading. A second reader reproduced it, with full buffers and behind a pipeline of over 8 MiB.

**Cause.** What lay undecrypted counted as requests, so a closing alert ended the client's wait. By reading, the reverse could happen too: the overhead of those records could hide a short last request.

**Fix.** Once the client has closed, all is decrypted, room or not. The socket keeps the time at which each undecrypted stretch came, and so knows that of the last request (`crates/redis/src/server/socket/backlog.rs`).

| Option | Verdict |
|---|---|
| Always decrypt | Reading lets the client send more, so the buffers would have no bound |
| Wait for room, and judge then | The write may commit meanwhile |
| **Decrypt at the close** | Chosen. A client that has closed can send no more |

**Tests.** `a_close_under_tls_is_told_from_a_request_though_the_buffers_are_full` in `crates/redis/src/server/tests.rs`, and `a_close_is_told_from_a_request_behind_more_than_the_node_decrypts` in `crates/redis/tests/redis/abandoned_tls.rs`.

**Cost.** What the kernel held for a closed connection, at most 6 MiB by Linux's default, moves into the node's buffers even past their limit.
