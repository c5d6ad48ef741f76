# 164. A script that names its keys by the time may see a write later than its time

**Status:** fixed

**Found by.** A tester of the fixes in the Redis layer, attacking that of bug 129. This is what was left.

**How it showed.** On nodes 40 ms apart, a script reads the time, and then 41 keys that it names by the millisecond. The last has a value that was written over 100 ms after that time.

**Cause.** A job whose time is behind is [run again](129-time-of-a-transaction-that-waits.md), with a new time. This one then names other keys, waits for those, and is behind again.
So its last pass stood: the fourth, or the one with which its repeats had fetched over 64 objects. A job whose passes together were over the limit on size or time got a single pass.
A tester found that a script which reads a record for each of 16 leases that has ended, while they end 100 ms apart, did the same.

**Fix.** Nothing comes of a pass that is behind, ever (`session/passes.rs`). From the third on, a pass has a *lead*: its time is ahead of the clock, by twice as much as the shortest pass took.
It fetches its keys before that time, and sleeps until then, so that it never commits early. If the lead was too short, it is doubled.

That had been tried for bug 129, and taken out, for three reasons. Each has its answer.
- Nobody knows how long a pass will wait. But the lead doubles, so a bounded wait is soon covered.
- The sleep held the keys, and counted against the time limit. Now the run gives its turn back (`Step::Sleep`), and stands if what it read is the same afterwards, as after a discovery.
- The passes added up. Now a job whose repeats have fetched over 64 objects, or have met a limit, goes on in a new transaction. In a `WATCH` turn only a limit does that.

**What cannot be had** is a fixed number of passes. Objects do not say when they were written, so only a value that was fetched before a time is known to be no later.
Keys that are named by that time can be fetched before it only if it is chosen ahead, and any lead may prove too short. The number grows with the logarithm of the longest pass.
Each transaction keeps its bound on retries.

**Test.** In `crates/sim/src/random/redis/expiry.rs`, these failed before: `a_script_that_names_its_keys_by_the_time_sees_no_later_write`, `a_script_that_names_keys_by_the_time_sees_no_later_write_of_a_busy_key`,
`a_watch_loop_that_names_keys_by_the_time_sees_no_later_write_and_keeps_its_bound` and `a_script_that_follows_leases_which_end_in_quick_succession_sees_no_later_write`. `a_script_may_wait_for_its_time_for_longer_than_a_body_may_run` guards the fix itself.
On three real nodes 20 ms apart, 24 clients ran such scripts, each reading one of 13 keys that others kept writing. 74 of 403 saw a later write before, and none of 524 does.
Under 9 kills and pauses, none of 1,997 was behind, early or applied twice.

**Review.** A tester ran 1,170 scripts that name keys by the time on slow links, and 727 under kills and pauses. None was behind, early or applied twice, where 9458b94e had 62 behind.
But the tester found a regression, [bug 210](210-script-that-works-by-the-time-never-ends.md): a script whose pass grows with its lead never ended. Its fix limits the lead, shortens the passes, and keeps the turn through a short sleep.

**Cost.** Until bug 210 was fixed, which says what is left, it was this. Such a job makes its trips three times as a rule, and then sleeps for as long as one pass. If a key that it read is written during the sleep, it loses the run, and at worst ends with the priority token.
It then keeps its keys and the token while it sleeps. On simulated nodes 40 ms apart, one with 41 trips and a key that is written all the time took 32 s.
Among those 24 clients the longest took 40 s, for 6 s before, and 63 s under faults. Keeping the turn during the sleep might spare them the token. That was not tried. No format changes.
