# 4216. A body's short naps are not charged, and a slow turn may fail a `WATCH` loop twice

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it. It is what the fixes of [28](28-time-limits-count-load.md) and [185](185-key-expires-in-a-turn.md) left.

**How it shows.** A body that sleeps for under 2 ms between discoveries may pass its time limit, by up to 20 s for 10,000 objects. And by reading, a `WATCH` loop may fail twice if its first turn lasts for over 2 s, on very slow disks, and a key that it reads expires in that turn.

**Cause.** A body pays for its processor time, and for sleep only if a look finds it asleep. A loop's turn takes a key for writing only if that expires within 2 s.

**Proposed fix,** not tried. Charge a step by the wall clock if its thread has slept of its own accord. Look as far ahead for expiries as the last turn took.

**Test.** `bug_4216_a_body_is_charged_for_short_naps_between_its_discoveries` in `crates/harbor/tests/library/open_bugs/time_limits.rs` is expected to fail. It shows the first.
