# 1073. One listing takes tens of seconds, and holds all writers up again and again

**Status:** fixed

**Found by.** A tester of [the rule of one time](../one-time.md), which caused it.

**How it shows.** Twelve workers run bodies of 3 to 4.5 s on keys with short lifetimes. One `DBSIZE` takes 31 to 45 s, where 370d2925 took 3 s. A writer of another key waits 6 to 18 s in all, though never over 4 s at a time.
A guest with 20,000 writes in flight may also wait over 40 s for a snapshot. No answer is wrong.

**Cause,** by reading. `Hush::keep_up` is called only after a sweep. The hush runs out while the sweep waits for a slow body, others begin, and the next round meets the same. A sweep also queues for a place behind hushed transactions. Nothing bounds the rounds.

**Fix.** `api/hush.rs` has the rule.
- Up to 256 expired keys are swept one by one. In one batch, a quick writer's key waited for a slow body's.
- A sweep that meets slow bodies ends the hush. One more transaction takes all their keys, and waits for those that expire within 250 ms. Their next bodies then begin together, and the listing has that long to catch up.
- If they hold ever new keys, the hush is kept up until they have ended. A hush is renewed before it runs out.
- One listing hushes for 4 s at most, and then rests for 8 s.
- Sweeps have 512 places of their own.

**Options.** Keeping the hush up through every sweep stops all writers for seconds because of one slow body, and fails for bodies of over 4 s.

**Cost.** A listing still waits for each body that holds an expired key, once or twice.

**Test.** `one_listing_beside_slow_bodies_holds_a_writer_up_for_four_seconds_at_most`, `a_listing_ends_though_slow_bodies_hold_ever_new_keys_as_they_expire` and `a_listing_ends_though_hushed_writers_have_all_the_places_of_its_node` in `crates/harbor/tests/library/one_time.rs`.

**Second fix.** On a busy machine the first of those tests still saw 4.0 to 5.2 s, since the listing fell back on hushing all writers until the slow bodies had ended. It now [holds up only their like](1520-listing-starves-beside-very-slow-bodies.md).

**Third fix.** That test then saw 4.9 s once, at a load of about 110. We ran it twelve times on cores that it shared with 12 to 48 busy loops, with a trace of each write and a note of each hush. Five runs passed 4 s, and there were three causes.

| Seen | Cause | Fix |
|---|---|---|
| In two runs, one write waited 3.9 s, just after one that a hush had held for 0.5 s | A transaction that slept and then ran on cached objects had its sleep booked as its body's time. So its like counted as slow, and were held up with the slow bodies | It is booked as `directory`, as it is with a turn (`member/running.rs`). Nor does it put off the deadline any more |
| In three runs, dozens of writes took up to 0.5 s each, nearly all of it in their bodies and commits | The machine. No hush had been asked for | The test counts only the waits for objects |
| In one that passed, a write waited 3.2 s in its queue, with no hush | The background sweeper took its key in one batch with those of slow bodies. The listing did not hold that key, and a test of the sweeper alone shows the same wait | It too deletes up to 256 keys one by one |

A body that the machine itself holds for over 250 ms still makes its like count as slow, which is [that fix's cost](1520-listing-starves-beside-very-slow-bodies.md). The sweeper makes up to 256 commits for a page, where it made one.

`a_hush_is_not_booked_as_the_time_of_a_body_that_then_runs_on_cached_objects` in `crates/sim/tests/turns.rs` and `the_sweeper_keeps_no_expired_key_from_its_writer_while_a_slow_body_holds_another` in `crates/harbor/tests/library/one_time.rs` show the two.
