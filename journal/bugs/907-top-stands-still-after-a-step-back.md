# 907. After the clock is put back, `harbor top` shows an old rate

**Status:** open

**Found by.** A tester of clocks.

**How it shows.** Clocks that were an hour fast were put right. `top` then went on showing 400 commits a second of an idle cluster.

**Cause.** `Sampler::overview` adds samples only for wall-clock seconds after that of its last one.

**Proposed fix.** Drop the samples that are dated after the present.

**Test.** None yet.
