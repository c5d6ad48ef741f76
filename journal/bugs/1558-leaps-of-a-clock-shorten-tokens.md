# 1558. Leaps of the sweeper's monotonic clock shorten a token's time

**Status:** fixed

**Found by.** A second reader, in what the fix of [832](832-machine-put-back-forgets-new-tokens.md) left.

**How it shows.** The root's machine is put forward to a later snapshot. [The tally](../ageing.md) gains up to 4 s that have not passed. A term has a 64th to spare, which covers two leaps at the default retention, and none below 256 s. So a token can be forgotten some seconds early.

**Cause.** A span of up to 4 s counts on the word of one clock.

**Fix.** A sweeper counts a span only if it remembers writing the tally that is stored, which a random number in it shows. A machine that returns to any snapshot has then lived through that span, or counts nothing.
It measures by its node's pulse, which leaves out every gap of over half a second (`api/tally.rs`, `runtime/pulse.rs`). A smaller leap cannot be told from a clock that runs fast, and has the term's 64th.

**Options.** Counting nothing for a long span between two readings still counts a short leap, and stops the tally of a cluster whose every page is slow.

**Cost.** The root's driver wakes five times a second while anything ages. A new root loses the time since the last reading, and a pause counts for nothing, so tokens last a little longer.

**Test.** `nothing_goes_within_its_term_whatever_the_clocks_do` no longer excuses a leap, and its machines also go forward to snapshots. `the_random_runs_find_each_planted_bug` finds each half of the old rule.
