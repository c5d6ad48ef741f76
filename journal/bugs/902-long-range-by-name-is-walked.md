# 902. `ZREMRANGEBYLEX` fails on a long range if the scores differ

**Status:** fixed

**Found by.** A tester of Redis commands.

**How it shows.** Names and scores rise together in a set of over a million members. Removing most of them by name passes the time limit. Redis leaves that case unspecified, but answers it rightly.

**Cause.** `SortedSet::skip_to` and `skip_back_to` descend twice for each score. `ZLEXCOUNT` and `ZRANGEBYLEX` use them too.

**Fix.** A set's top says whether its names rise with its ranks (`tree/order.rs`). That is looked at as the set becomes large, and kept true at each addition by a look at its neighbours. If they do, a search bisects after four scores, and finds just what the walk would.

**Options.** To bisect always is unsafe: where the orders differ, it would delete members outside the range. A faster walk still reads the whole range, which for the tester's 2.5 million members is at the limit on parts.

**What is left.** The walk remains for a set that is not known to rise: one that has been out of order, had one score when it became large, or was stored by an earlier version. A range over very many of its scores is refused. Redis specifies no answer for any set whose scores differ.

**Test.** `a_long_range_is_removed_by_name_though_its_scores_differ` in `crates/redis/tests/redis/open_bugs.rs`. Its members are few and large, so the same walk meets the limit on bytes read. Also `a_range_by_name_ends_at_a_member_that_is_out_of_order`.

**Cost.** A `ZADD` to such a set reads its leaf once more, and a neighbour if it lands at an edge. Format 30 has the flag.
