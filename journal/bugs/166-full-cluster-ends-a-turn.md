# 166. In a full cluster, a `WATCH` loop that writes before `MULTI` loses for ever

**Status:** fixed

**Found by.** A tester of the fixes in the Redis layer.

**How it showed.** At `memory_limit_mb`, a loop that sent `INCR`, `LPOP` or an `EVAL` before its `MULTI` failed 50 times of 50. No command got `-OOM`.

**Cause.** The turn's [receipt](../watch.md#writes-before-multi) is a new placeholder, and so was refused, which ended the turn. So did the placeholder of a newly watched key, and the text of a new script.

**Fix.** What a turn stores unasked passes the limit from the first, under quotas of its own (`TurnQuota`).

**Test.** `a_watch_loop_keeps_its_turn_in_a_full_cluster` in `crates/redis/tests/redis/limits.rs` lost 9 times of 9 in each of the three ways, without that. In the tester's script the loops fail once at most.

**Review.** A tester ran 32 runs in a full cluster with about 200 faults, and the counters stayed exact. One run gave no output within 90 s, and lost its logs. It did not recur in 31 more, and is unexplained.
A developer ran such loops on three processes for 20 minutes more, through 476 faults, and timed every command. None waited for over 3.4 s. By reading, the one long silence by design is that of a penalised `WATCH`, for up to 64 s.

**Cost.** A node's turns may store 16 MiB of placeholders in 10 minutes, and 4 MiB of scripts in a day, past the limit. A turn does not know whether the cluster is full, so it is charged either way. Beyond its quota it is refused, and may end: see [bug 168](168-pop-that-waits-ends-a-turn.md).
