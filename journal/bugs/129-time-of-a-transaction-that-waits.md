# 129. A transaction that waits in mid-run keeps the time of its start

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A script waited 0.7 s for a key that it had not declared, and saw the write made then. Yet it still saw a lease that had ended 400 ms before that write, and its own `SET ... PX 400` ended before it.

**Cause.** A run read the clock once. After a discovery it went on with newer objects, and the old time. A library body did the same.

**Fix.** A run's time moves on after each trip, as far as no answer so far would show (`body/moment.rs`). If that leaves it over 10 ms behind, the work is done again, with its objects at hand: a Redis command, script or block, or a library body.
A Redis job that needs other objects in each pass, such as one that names keys by the time or draws members, is given a time to come in its third, and waits for that before it answers. `TIME` counts as a use of the time.
A library body is run again only if a key that it had read has expired meanwhile.

**Test.** `a_script_s_time_is_no_earlier_than_a_write_that_it_has_waited_for` and `even_if_it_had_used_the_time_before` in `crates/sim/src/random/redis/expiry.rs` failed before. So did `a_lease_that_ended_before_a_write_is_gone_for_a_body_that_waited_for_that_write` in `crates/harbor/tests/library/expiry.rs`.
`a_script_that_names_its_keys_by_the_time_ends_and_is_applied_once` guards the fix itself. The reproduction no longer shows: 0 of 10, from 20 of 20. A wait for a part of a large collection takes the same way, and has no test of its own.

**Review.** None yet.

**Cost.** Each pass counts towards the time limit. So a job that uses the time, and over 10 ms later needs a trip, has half of that limit, or less if it needs more passes. For a library body each such pass is [a retry](154-keys-that-keep-expiring-cost-retries.md).
Time now moves between the commands of a pipeline. No format changes.
