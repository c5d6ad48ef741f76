# 2230. Under TLS, a write counts twice if its client's close waits behind megabytes of pipeline

**Status:** fixed

**Found by.** The test of [2184](2184-close-behind-undecrypted-input.md), which failed in two full runs of three, and in 32 of 60 runs of its own on a busy machine.

**Cause.** While a write waited, the node decrypted only what its socket held at each look, ten times a second. With a socket of 100 KB, 3 MB in the client's kernel took three seconds to come.
The close lay behind them, so it was seen late, or seemed to follow the last request at once. Either way the write was applied, though its client had given up.

**Fix.** Each look also takes what its own reading lets in, up to the 8 MiB that a node decrypts ahead (`decrypt_ahead`).

**Test.** `a_close_under_tls_is_seen_behind_many_times_what_the_nodes_socket_holds` in `crates/redis/src/server/tests.rs`. It failed 30 times of 30 without the fix, and passed 120 of 120 with it.
