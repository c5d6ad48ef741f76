# 1558. Leaps of the sweeper's monotonic clock shorten a token's time

**Status:** open

**Found by.** A second reader, in what the fix of [832](832-machine-put-back-forgets-new-tokens.md) left.

**How it shows.** The root's machine is put forward to a later snapshot. [The tally](../ageing.md) gains up to 4 s that have not passed. A term has a 64th to spare, which covers two leaps at the default retention, and none below 256 s. So a token can be forgotten some seconds early.

**Cause.** A span of up to 4 s counts on the word of one clock.

**Proposed fix,** not tried. Count nothing for a span that is longer than the sweeper's rest.

**Test.** None. `nothing_goes_within_its_term_whatever_the_clocks_do` excuses 4 s for each leap.
