# 3114. A guest's scan with a huge prefix is never answered

**Status:** fixed

**Found by.** A tester of the guards, in 4d2deb90.

**How it showed.** A guest scanned by a prefix of 60 MiB, and got neither an answer nor an error. `changes` did the same.

**Cause.** The hub took so long a message for a breach, and closed the line. The guest connected again, and sent the same question.

**Fix.** Where any question is asked, a prefix is cut to a byte more than an object may have. It matches no name either way, so the answer is the same: no keys.

**Test.** `bug_3114_a_guest_s_prefix_may_be_longer_than_any_key` in `crates/harbor/tests/library/feed.rs`.
