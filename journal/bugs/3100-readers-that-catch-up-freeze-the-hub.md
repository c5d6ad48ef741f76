# 3100. Readers of the feed that catch up freeze hub after hub

**Status:** fixed

**Found by.** A tester of the feed, in 4d2deb90.

**How it showed.** 500 readers, each of a quiet prefix, went on from before a million changes to other keys. No write committed for 13 s, and three views ended. A guest's subscribers did the same.

**Cause.** A hub served all who waited in one go, and parsed every note anew for each. Its limits counted only the commits that matched, so a quiet prefix had none.

**Fix.** Readers wait in one queue, and pay a `Quota` for each note that is examined. A page is made in steps, also within one commit. Once eight readers queue, the notes are sorted, and a quiet prefix costs a search. A home pays for the pieces that it sends too. [The design](../serving-readers.md) has the options.

The sorted places take 8 bytes for each note, which count among the stretches that a hub keeps.

**Test.** `bug_3100_readers_that_catch_up_cost_a_search_each_and_no_long_poll` in `crates/sim/tests/log/feed.rs`. The simulator bounds the notes of every poll, in `world/mod.rs`. With the 500 readers the longest pause is now 0.13 s, on a crowded machine, and no view ends.
