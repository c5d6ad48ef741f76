# 4206. Very short time limits and deadlines are kept late

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it. They were [suspicions](../suspicions.md#from-the-reading-at-36d57543).

**How it shows.** With a `body_limit_ms` under about 40, a body may compute for several times its limit, and commit. And by reading, on a member that keeps a tick, a short deadline may be noticed up to three ticks late. Nothing wrong is committed.

**Cause.** A body's first long lap counts as 0.2 ms until the driver looks, which takes 40 ms or more. A submission wakes nobody while a tick is promised, whatever its deadline, and `link_interval_ms` can make a tick long.

**Proposed fix,** not tried. Read the stopwatch as a run ends, if the limit is that short. Wake the loop for a deadline that comes before the tick.

**Test.** `bug_4206_a_body_cannot_take_three_times_a_short_limit` in `crates/harbor/tests/library/open_bugs/time_limits.rs` is expected to fail. It shows the first.
