# 4214. `ZREMRANGEBYLEX` is still refused on some large sets

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it. It is what the fix of [902](902-long-range-by-name-is-walked.md) left.

**How it shows.** A large sorted set's names and scores rise together. But it has once been out of order, had one score as it became large, or was stored before format 30. A range by name over very many of its scores passes the limit on reads or on time. Redis specifies no answer where scores differ, but gives the right one.

**Cause.** The search bisects only while the set's top says that its names rise, and nothing sets that again.

**Proposed fix,** not tried. Have the top count the neighbours that are out of order, and not only note that there has been one.

**Test.** `bug_4214_a_long_range_is_removed_by_name_though_the_set_was_once_out_of_order` in `crates/redis/tests/redis/open_bugs.rs` is expected to fail.
