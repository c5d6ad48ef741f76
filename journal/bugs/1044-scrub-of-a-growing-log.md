# 1044. The scrub of a growing log takes two periods

**Status:** fixed

**Found by.** A tester of the fix of [bug 895](895-scrub-takes-two-periods.md).

**How it showed.** A new cluster took new keys at a steady rate, with `scrub_every_s = 20`. Damage to an early record was found after 37 s.

**Cause.** The scrub read the log's present size in each period, and so chased an end that moved away.

**Fix.** Each walk has a deadline, and spreads what is still ahead over the time that is left. It ends at the batch that is newest at the deadline.
Ending it at the batch that was newest at its start would leave a later one unread for up to two periods.

**Test.** `damage_to_a_log_that_keeps_growing_is_found_within_one_period` in `crates/sim/tests/log/scrub.rs`.

**Cost.** What is written just before a deadline is read back with hardly a pause, though still one short read at a time.
