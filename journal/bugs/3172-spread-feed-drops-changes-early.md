# 3172. With spread data the feed drops changes long before `--keep-mb`

**Status:** open

**Found by.** A tester of spread data, in 4d2deb90.

**How it showed.** Five nodes with spread data were to keep 4 MiB. A reader that was one commit of 0.9 MB behind got `FEEDGAP`, 6 times in 30.

**Cause.** Each home has a fixed part of the room, and pieces of up to 1 MiB fall on homes by chance. One home that is over its part drops even the newest epoch, and its floor ends all earlier positions.

**Fix.** None yet. These were reasoned, and not built:

- A home that always keeps its newest epoch helps only a reader that is one commit behind.
- Slack for chance lets the homes together keep far more than they are told to: over twice, with 24 homes and the largest pieces.
- Smaller pieces even the parts out, but only roughly. And a value that is cut in two is no longer [logged once](../feed.md#each-value-is-logged-once).
- To be exact, the homes must tell each other what they keep of each epoch, and drop up to one epoch that all agree on. That is the fix to make.

**Test.** `bug_3172_spread_homes_together_keep_as_many_changes_as_the_feed_is_told_to` in `crates/sim/tests/log/spreading.rs`, which is expected to fail.
