# 2200. The feed says that a key had not expired, if a collection takes its place

**Status:** fixed

**Found by.** A [check of the promises](../promise-checks.md), with Redis commands. No release had it.

**How it showed.** `SET lease x PX 100`, and 300 ms later `RPUSH lease y`. The feed gave `deleted` with `had_expired: false`, and then the list. Had the sweeper come first, it would have said `true`.

**Cause.** Only a deletion that leaves no key looked at the old expiry.

**Fix.** Both kinds of deletion do.

**Test.** `bug_2200_a_key_that_gives_way_to_a_collection_says_that_it_had_expired` in `crates/cli/tests/operate/feed.rs`.
