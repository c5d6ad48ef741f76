# 210. A script that works for 20 ms by `TIME` fails, or never ends

**Status:** fixed

**Found by.** A tester of the fixes in the Redis layer. It came with that of [bug 164](164-script-that-names-keys-by-the-time.md), and was never released.

**How it showed.** A script pops a list, and deletes a key for each item, until 20 ms have passed by `TIME`. It had no answer in 100 s, and went on after its client had hung up. One `RPUSH` waited 54 s.
On a large list alone it ran past its time limit. A script that catches up on one key for each tick never ended either, if a trip was longer than a tick.

**Cause.** A lead was doubled until it was longer than the pass, with no limit. But these passes grow with the lead. `TIME` stood still until the lead was over, so the first script worked for that long too. The second had more ticks to catch up on.

**Fix.** In `session/passes.rs` and `keyspace/time.rs`:
- With a lead, `TIME` runs on from its first use. The pass waits until the latest time that it has shown.
- Such a pass has wide dry runs, of 4,096 keys. So keys that are named by the time come in one trip, and a short lead will do.
- A repeat stops as soon as it is behind. A job keeps its lead if it loses a run.
- A lead is at most 10 s, or four times the first pass. A job that is behind even then fails, and has changed nothing. So all its passes that fall behind take its first, about three times that limit, and one wait each.
- A wait of up to 1 s keeps the turn. The job used to lose each run to those who wrote its keys, and then sleep with the priority token.

A job does not end because its client has hung up. As in Redis, what was sent is run.

**Test.** In `crates/sim/src/random/redis/expiry.rs`, these failed before: `a_script_that_works_for_so_long_by_the_time_ends`, `a_script_that_catches_up_on_a_key_for_each_tick_ends`,
`a_script_that_can_never_catch_up_is_refused_and_changes_nothing` and `a_short_wait_for_its_time_does_not_cost_a_script_all_its_retries`. `a_long_wait_ends_though_no_dry_run_helps` guards the fix itself.
The tester's scripts are answered within 0.4 s, and no `RPUSH` waits over 0.1 s. Of 2,359 scripts that name keys by the time, about half under kills and pauses, none was behind, early or applied twice.

**Review.** A tester ran about 900 scripts of eight kinds, with and without faults. None was behind, early or applied twice. A count of leases that seemed to have gone early was a fault of the tester's harness.

**Cost.** A script is refused if it needs more than a trip for each trip's worth of time, and no dry run finds its keys. Before bug 164 was fixed it was answered, with a time that was behind.
Until it is refused, which took 23 s on real nodes, it may keep others from its keys, and in a pinned `WATCH` turn from the token.
A job that must wait for over 1 s, on keys that others write, may still do so with the token. A script that works for 2 s by `TIME`, and makes trips all the while, took 12 s, and 4 s before bug 164 was fixed.
With 24 clients whose scripts read 20 keys by the time and a hot one, over links of 5 ms, the slowest took 1.6 s, and an unrelated `WATCH` waited 0.3 s for the token.
That was 9.3 and 6.3 s before this fix, and 2.7 and 0.1 s before that of bug 164, with half the answers behind. No format changes.
