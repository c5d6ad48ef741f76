# 895. After a start, the scrub takes two periods to find damage

**Status:** fixed

**Found by.** A tester of the log and the disks, at 370d2925.

**How it showed.** With `scrub_every_s = 30`, damage near the log's end, soon after a start, was found after 57 s. By default that is two days.

**Cause.** The first walk waited a whole period, and then took another. And each pause was fixed at the read before it, so a log that grew after a read of a tiny one waited as long.

**Fix.** The first walk begins after one page's share of the period. Each pause is worked out afresh from the log's present size.

**Test.** `damage_soon_after_a_start_is_found_within_one_period` in `crates/sim/tests/log/scrub.rs`.

**Cost.** The log is read once more in a node's first period.
