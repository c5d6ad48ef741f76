# 902. `ZREMRANGEBYLEX` fails on a long range if the scores differ

**Status:** open

**Found by.** A tester of Redis commands.

**How it shows.** Names and scores rise together in a set of over a million members. Removing most of them by name passes the time limit. Redis leaves that case unspecified, but answers it rightly.

**Cause,** by reading. `SortedSet::skip_to` and `skip_back_to` descend twice for each score. `ZLEXCOUNT` and `ZRANGEBYLEX` use them too.

**Proposed fix,** not tried. Bisect the ranks of a large set. That alone is unsafe: where names and scores are in different orders, the ranks between its two ends can hold members outside the range, which it would delete.

**Test.** `a_long_range_is_removed_by_name_though_its_scores_differ` in `crates/redis/tests/redis/open_bugs.rs`. Its members are few and large, so the same walk meets the limit on bytes read.
