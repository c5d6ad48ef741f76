# 4064. One commit by a fast clock makes `restore --to` every later time give an old state

**Status:** fixed

**Found by.** A tester of archives, on real processes.

**How it showed.** A node logged one write while its clock was an hour fast. A restore to any time in that hour gave the state from before that write, with no error. No release had it.

**Cause.** The fix of [3061](3061-wrong-clock-restores-another-moment.md) took the archive's first commit with a later date, whatever the commits after it said.

**Fix.** Where dates contradict each other, [the follower's clock decides](../archives-by-position.md#when-dates-contradict-each-other). If it cannot, the time is refused, and the error names both positions. Each page of changes has about seven more bytes.

**Test.** `bug_4064_a_commit_of_a_wrong_clock_spoils_no_other_time` and `bug_4064_a_time_with_two_readings_is_refused_and_both_are_named` in `crates/harbor/src/backup/archive/tests.rs`.
