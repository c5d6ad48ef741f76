# 4210. Spread data commits a third more slowly

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it.

**How it shows.** Data spreads by itself once it passes `spread_mb`. On five nodes a hundred clients then made 6,300 to 7,800 `INCR`s a second, against 10,000 to 12,700, and a lone `SET` took twice as long ([the runs](../spreading.md#measured)). In one check, six nodes with 477 MiB took 63 s to catch up, where it allowed 50.

**Cause.** There are more hubs, and each home sends its standby an update for each of its shards in every epoch. We do not know how the cost divides. The slow catching up was not traced.

**Proposed fix,** not tried. Send one update for all the shards that a pair of nodes shares, and measure again.

**Test.** None. It is a rate, which a test on a busy machine cannot judge.
