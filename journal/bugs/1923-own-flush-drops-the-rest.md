# 1923. A long flush drops what its client has sent behind it

**Status:** fixed

**Found by.** A tester of the clients, on real processes at 56840c1c. The atomic flush caused it.

**How it showed.** A client sent `FLUSHALL` and its fixtures, and closed its sending half. With 120,000 keys, the flush ran and every write behind it was refused.

**Cause.** A flush is an outage. The read that would have shown the node to work after the close waited for that very flush.

**Fix.** A close that comes right behind the last request is no giving up, once the client's flush has passed its last check (`Service::heed_flush`).

**Test.** `what_is_sent_behind_a_long_flush_runs_though_its_client_closes_at_once` in `crates/redis/tests/redis/abandoned.rs`.

**Cost.** None.
