# 2460. Under a rival scheduler, a body that lacks room may be run for ever

**Status:** fixed

**Found by.** [The last check](../promise-checks.md#the-last-check-of-the-round), at 46a7d4b4: `harbor sim --handovers --seeds 7201000349..7201000350` had no verdict after a quarter of an hour of processor time.

**How it shows.** The scheduler is `backoff`, and the window has 2.6 KB. Two Redis writes had each been run over 9,000 times when we stopped the trace. Each run asked for four other new objects, as one does that makes a collection large.
It has not been seen on real processes, and needs an experimental scheduler.

**Cause,** by reading. A run that pauses for objects is dropped if its member has no room to keep its values. The next draws new ids for its parts, and so pauses again. The priority token ends that, but a body that runs outside its turn never asked for it.

**Fix.** A body whose run is dropped as it pauses for objects runs inside its turns from then on. The rivals are compared on conflicts, and this is none.
A first fix did so for every dropped run, and `a_run_that_has_lost_keeps_no_room_from_others` then had too few bodies that backed off.

**Test.** `bug_2460_under_a_rival_scheduler_too_the_token_ends_runs_that_are_dropped_for_room` in `crates/sim/tests/wide.rs`. Without the fix its body has 100 retries. With the first fix, the seed passed at 46a7d4b4.
