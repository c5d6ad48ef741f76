# 129. A transaction that waits in mid-run keeps the time of its start

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A script waited 0.7 s for a key that it had not declared, and saw the write made then. Yet it still saw a lease that had ended 400 ms before that write, and its own `SET ... PX 400` ended before it.

**Cause.** A run read the clock once. After a discovery it went on with newer objects, and the old time. A library body did the same.

**Fix.** A run's time moves on after each trip, as far as no answer so far would show (`body/moment.rs`). If that leaves it over 10 ms behind, the work is done again, with its objects at hand: a Redis command, script or block, or a library body.
Each pass of a Redis job draws the same random numbers, Lua's included, and so wants the objects that it has (`Keyspace::pass`). One that needs new objects in each pass is [bug 164](164-script-that-names-keys-by-the-time.md). `TIME` counts as a use of the time.
A library body is run again only if a key that it had read has expired meanwhile.

**Test.** `a_script_s_time_is_no_earlier_than_a_write_that_it_has_waited_for` and `a_script_that_had_used_the_time_before_it_waited_still_comes_after_that_write` in `crates/sim/src/random/redis/expiry.rs` failed before. So did `a_lease_that_ended_before_a_write_is_gone_for_a_body_that_waited_for_that_write` in `crates/harbor/tests/library/expiry.rs`.
`a_script_that_names_its_keys_by_the_time_ends_and_is_applied_once` guards the fix itself. The reproduction no longer shows: 0 of 10, from 20 of 20. A wait for a part of a large collection takes the same way, and has no test of its own.

**Review.** A tester of the fixes in the Redis layer found a regression. At first a job's third pass was given a time to come, and slept until then, and each pass drew other keys.
So a script of five `SET`s of random keys with `EX` ran past the time limit after a pause of 4 s, one `MGET` of 6,000 after `TIME` was over the size limit, and 1,500 such `SET`s took 44 s.
The sleep is gone, and the passes are bounded. A job that was repeated and is then over the limit on size or time is tried once more, in a single pass.
`a_script_that_uses_the_time_may_draw_most_of_the_keys_that_it_is_allowed`, `a_script_may_name_most_of_the_keys_that_it_is_allowed_by_the_time` and `using_the_time_does_not_make_a_script_fetch_its_random_keys_again` failed first. The try after the time limit has no test.
In the tester's scripts none of 43,550 requests is refused, and the 1,500 `SET`s take 0.9 s.
Another tester ran 72,293 requests under pauses against the second fix, and forced the single pass in four forms. Nothing was applied twice. [Bug 164](164-script-that-names-keys-by-the-time.md) proved wider.

**Cost.** A Redis job that uses the time, and over 10 ms later needs a trip, computes twice as a rule. For a library body each such pass is [a retry](154-keys-that-keep-expiring-cost-retries.md).
Time now moves between the commands of a pipeline. No format changes.
