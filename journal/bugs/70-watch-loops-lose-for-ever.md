# 70. Three ordinary `WATCH` loops lose for ever

**Status:** open

**How it showed.** Beside one busy writer, three loops never committed: one that thinks for 250 ms, a read-only user's, and one that writes a key before `MULTI` and uses it in the block.

**Cause.** A turn's allowance never grew. Read-only users got no turns. And a write must commit before its reply, which ends the turn.

**Tried.** The first two are fixed. Each attempt has 500 ms of its own, as for [bug 69](69-watch-loop-on-large-collection.md), and the library's sixth retry lets nobody in.
A read-only user whose own `EXEC` has failed gets a turn. On each node such turns go one at a time, with a pause between.
A client that thinks for over 500 ms [cannot have a bound](../watch.md#a-turn-must-end) while writers are promised theirs.
Nothing has been tried for the third. `commit_retaining` would keep the turn, but if the run is lost meanwhile, the next cannot tell whether the write was applied.
It would need a receipt in the same record, under a key that the turn holds from its start.

**Test.** `a_client_may_think_for_longer_than_a_first_turn_lasts` and `a_read_only_user_gets_a_turn` in `crates/sim/src/random/redis/watch_bound.rs` each lost 9 times without the fix.
`a_client_may_think_for_longer_than_any_turn_lasts`, beside them, is expected to fail. So is `a_loop_may_write_before_its_multi_what_its_block_uses` in `crates/redis/tests/redis/watch_bound.rs`. The reproduction still shows, for that last loop alone.

**Review.** The first fix let a turn grow to 4 s, and gave turns to read-only users like anybody else. Both were run against a writer. One slow client kept it out for 1.8 s at a time, and 20 read-only ones cut it to 60 writes, from 833.
The longer turns are taken out, and read-only users' turns are rationed. The writer then waited 0.52 s at most, beside a client that thought for 450 ms.
`no_client_earns_a_turn_that_keeps_a_writer_out_for_long` in the simulator's `watch_bound.rs`, and `read_only_users_take_their_turns_one_at_a_time` in `crates/redis/src/session/tests.rs`, both failed before.
A third reader found no fault in these repairs. But their tests ran a losing loop again if it had been slow, and the client of over 500 ms had no test. They are [in the simulator now](../changed-tests.md).

**Cost.** A read-only user can now make writers wait too, for one turn at a time on each node. If many such loops lose at once, they wait in line, which can take long.

**Known issue.** A `WATCH` loop may lose for ever on a busy key if, between `WATCH` and `MULTI`, it writes a key that its block uses too. Make that write before the `WATCH`, or inside the block.
So may one that takes over 500 ms for an attempt, or a read-only user's that retries on another connection.
