# 1622. A `WATCH` loop loses its bound if no node can know its retry

**Status:** open

**Found by.** It is what the fix of [70](70-watch-loops-lose-for-ever.md) left.

**How it shows.** A loop that retries at another node each time fails at each before it has a turn. One that comes back only after over a minute, on a connection that has not failed, may lose for ever.
So may one that takes a new connection for each attempt, and in each waits for over 500 ms in a blocking pop.

**Cause.** Failures are remembered by a connection, and for 64 s by its node. Such a retry is the same bytes as a first attempt.

**Proposed fix,** reasoned and not built. Keep failures in a hidden object that every `WATCH` reads. A failed `EXEC` would then write, also a read-only user's and in a full cluster, and every `WATCH` would fetch one more object.
That would not help a loop that is away for longer than the object lives. Only a turn for every `WATCH` would, and then any idle watcher holds writers up.

**Test.** `a_loop_may_retry_at_another_node_each_time` in `crates/sim/src/random/redis/watch_bound.rs` is expected to fail.
