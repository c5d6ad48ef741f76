# 274. A run that has lost its turn commits with its old time, after later writes

**Status:** fixed

**Found by.** A tester of the clients, at 4fd519db.

**How it showed.** A script hands out ids of the form `SECOND-SEQUENCE`, from a counter that expires each second. Its node was paused before its record was accepted. Another node handed out that id, the counter expired, and then the first node handed it out too.
With no fault, a script that computed for 300 ms on an undeclared list was revoked, and pushed its time after one that was 210 ms later.

**Cause.** A run stands in a later turn if its objects have the same bytes. But a key may have come and gone meanwhile. The check of [bug 129](129-time-of-a-transaction-that-waits.md) is made only while a job runs, and knows only of its own discoveries.
It missed a turn after a revocation or a lost record, the turn in which a run writes what it had only for reading, the trips for new parts and for a later job of a pipeline, and the turn after a sleep.

**Fix.** A run that asks for a record tells its node until when its time holds (`Node::limit_standing`). If it has had to get its objects again after that, it starts over, which is a retry (`Run::is_overtaken`). That goes for library bodies too, by the keys that they found alive.
A run that has had the priority token all along is exempt, since nobody has written what it read. So the bound on retries holds, and no job is refused for this.

Five things keep the next run from losing in the same way, until it has the token.
- It draws the same numbers, which now also name new collections. So it has its objects at hand (`Replay` in `session/batch.rs`).
- A pipeline ends before the job whose trips came too late for the earlier ones.
- In the next run, or with a lead, a job that has used the time fetches the parts that it writes within its pass, so that a lead covers that trip too.
- If the lost run had written, the next discovers objects for writing.
- A job that [sleeps until its time](164-script-that-names-keys-by-the-time.md) asks for its turn a second early, and waits for the rest in that turn.

**Test.** In `crates/sim/src/random/redis/expiry.rs`, `a_script_whose_record_was_lost_does_not_commit_with_its_old_time` and the four that begin with `nor_one_` failed before.
`a_lease_that_has_ended_is_gone_for_a_body_that_needs_another_turn_to_commit` in `crates/harbor/tests/library/expiry.rs` fails with the limit switched off. `losing_a_run_to_the_clock_does_not_lead_to_the_priority_token` guards the fix itself.
In the tester's script no id is handed out twice, after 3 aimed pauses and 8 plain ones, and the list keeps its order, 4 of 4.

**Review.** A second tester found a regression, in time only. A script that named a key by the time, and made a collection large, lost every run until it had the token: 30 clients took 4.8 s a call, for 0.4 s before.
Its new parts were fetched after it had waited for its time. That is mended, and is the last case of `losing_a_run_to_the_clock_does_not_lead_to_the_priority_token`, which failed before.
Pipelines of such scripts had also waited for 155 s. That tester saw no wrong answer, lost item or shared collection id. Another judged that no test can now fail by chance, and ran the likeliest some 3,500 times.
A third found that the mend made a pipeline of large lists with expiries 13 to 38 times slower, by a trip for each. So a first run without a lead fetches them all in one, as before. No test in the project shows that last mend.
A fourth reran all these scripts at 5af36b95. Those pipelines are as fast as before, and no id is handed out twice.

**Cost.** A run that has used the time, and needs another turn over 10 ms later, is run again, though nothing may have changed. That includes a `SET ... EX` whose record a view change loses, the first `EVAL` of a text on slow links, and a slow script with undeclared keys, once for each revocation.
By reading, three kinds may lose each run until they have the token: a job with a lead that works by `TIME` for over a second, one with a lead that drops a large collection, and one in an unpinned `WATCH` turn that needs other objects after each run.
A slow first `EVAL` of a text that uses the time runs three times. Contended scripts that name keys by the time, on links of 30 ms, made 377 calls for 919 before, at ad8e60ca.
On links of 5 ms, one that also makes a collection large has about one retry, and takes 0.1 s for 0.05 before; twelve pipelines of them took 3 to 11 s, for 1.3 before.
A long sleep now holds its keys for its last second, which counts against the time limit. No format or protocol changes.
