# 3171. An `LREM` of two items is a gap for every reader of every prefix

**Status:** fixed

**Found by.** A tester of the feed, in 4d2deb90.

**How it showed.** `LREM` took two items of 9 bytes from near the ends of a list of 25 MB. The readers of its prefix, and of another, got `FEEDGAP`.

**Cause.** Only parts that a transaction had not read divided a queue for the comparison. So all between the two items was told as replaced, which was too long. The note that then stood for all others had the empty prefix.

**Fix.** A leaf that is unchanged divides a queue as an unread one does. So no more is told than was written. Notes that are too long all the same become a gap for the prefix that their names share.

**Test.** `bug_3171_distant_removals_from_a_queue_that_was_read_whole_are_told_as_just_those` in `crates/harbor/src/tree/diff/tests.rs`, and `bug_3171_notes_that_are_too_long_are_a_gap_only_under_their_own_prefix` in `crates/core/src/types/feed.rs`.
