# 70. Three ordinary `WATCH` loops lose for ever

**Status:** open

**How it showed.** Beside one busy writer, three loops never committed: one that thinks for 250 ms, a read-only user's, and one that writes a key before `MULTI` and uses it in the block.

**Cause.** A turn's allowance never grew. Read-only users got no turns. And a write must commit before its reply, which ends the turn.

**Tried.** The first two are fixed. A client whose `EXEC` fails earns twice the time that its attempt took, up to 4 s. One that never comes back earns nothing. Read-only users take turns like anybody else.
Nothing has been tried for the third. `commit_retaining` would keep the turn, but if the run is lost meanwhile, the next cannot tell whether the write was applied.
It would need a receipt in the same record, under a key that the turn holds from its start.

**Test.** `a_client_that_thinks_for_long_gets_a_longer_turn` and `a_read_only_user_gets_a_turn` in `crates/redis/tests/redis/watch_bound.rs` each lost 9 times without the fix.
`a_loop_may_write_before_its_multi_what_its_block_uses`, beside them, is expected to fail. The reproduction still shows, for that loop alone.

**Cost.** Once a slow client's turn has been revoked twice, writers wait for it for up to 4 s, where it was 500 ms. A read-only user can now make writers wait too.

**Known issue.** A `WATCH` loop may lose for ever on a busy key if, between `WATCH` and `MULTI`, it writes a key that its block uses too. Make that write before the `WATCH`, or inside the block.
