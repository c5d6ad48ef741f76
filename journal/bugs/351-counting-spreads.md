# 351. A backlog at the root makes it count ever more turns

**Status:** fixed

**Found by.** Runs of `shift-change` on 600 processes, at 7147bca1. 86b2857 has the same rule.

**How it showed.** On a slow host the flat job fell to over a second in the directory, and never came back. The root took 4.7 µs a commit, where 2.3 is usual.

**Cause.** Whoever met a counted turn was counted on all its own objects. The longer turns took, the more met one, and each cost the root table entries and a message.

**Fix.** Beyond the sample, such a turn is counted only where others are, unless the sites are far apart. [The journal](../cliff.md#counting-spreads) has the figures.

**Test.** `crates/core/src/directory/scheduler/tests.rs`. Its first two tests fail without the fix. The third guards what the first version of the fix broke, which was `far`.

**Cost.** None that we could measure. Between sites 14 ms apart or more the count still spreads, since that finds their many short queues.
