# 230. With a long `turn_deadline_ms`, a sound node refuses transactions

**Status:** fixed

**Found by.** A test of the Redis layer, once, on a very busy machine. A developer traced it.

**How it showed.** In `scripts_that_together_hold_too_much_memory_wait_and_none_is_refused`, a lone node answered `TRYAGAIN`. It did so again on one core beside 20 busy loops, after 16 s.

**Cause.** A member looked at its clocks every half of a turn's deadline, which that test sets to 60 s. Each look charges the lease with all the time since the last, and only a look tests the cluster.
So the first look found the lease spent, however much had committed meanwhile. Missed deadlines were told as late.

**Fix.** A member with open transactions looks at least every 100 ms, as it does by default (`member/mod.rs::check_timeouts`).

**Test.** `long_turns_do_not_make_a_sound_node_give_up` in `crates/sim/tests/turns.rs` fails without the fix.

**Review.** A tester attacked it. It held with `turn_deadline_ms = 60000` under 200 s of faults.

**Cost.** None, unless `turn_deadline_ms` is over 200.
