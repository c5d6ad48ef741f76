# 228. A node that is cut off holds a waiter for up to twice the time

**Status:** fixed

**Found by.** The random runs: seed 125 of `--waiting`, at 85e815a6.

**How it showed.** A hub was cut off with pops asleep on it. Seconds later a push there, which could never commit, woke them. They were refused a whole lease after that, and not with the others.

**Cause.** [Bug 68](68-cut-off-waiter-is-never-told.md) let a waiter that had gone on to write count its time from its waking.

**Fix.** Every transaction counts from when it was first submitted. It still fails only once the node's lease has run out, and with `Unknown` if it may have written.

**Test.** `a_waiter_that_is_woken_on_a_cut_off_node_and_goes_on_to_write_fails_in_time` in `crates/sim/tests/waiting.rs` fails without the fix, and so does the seed.

**Review.** A tester woke 600 pops of five kinds during cuts of 7 to 20 s. All were told within 8.9 s, and no item was lost.

**Cost.** A waiter that is woken late in a stall of over 8 s gets `Unknown`, where it might have outlasted the stall.
