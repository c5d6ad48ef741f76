# 879. A forked child freezes on a `Map` that it inherited

**Status:** open

**Found by.** A tester of the Python package.

**How it shows.** Threads of the parent use a large `Map` while it forks. The child connects afresh, and writes through the same handle. In 14 of 6,499 forks its body blocked for ever.

**Cause,** by reading. The handle's `Hints` are behind a lock, which a fork can copy while another thread holds it. A `Queue` has the same.

**Proposed fix,** not tried. Give the hints a `ProcessMark`, so that a child begins with none. Or only ever try the lock, since no answer depends on a hint.

**Test.** `a_forked_child_may_use_a_map_that_its_parent_was_reading` in `crates/harbor/tests/library/open_bugs/guests.rs`.
