# 907. After the clock is put back, `harbor top` shows an old rate

**Status:** fixed

**Found by.** A tester of clocks.

**How it showed.** Clocks that were an hour fast were put right. `top` then went on showing 400 commits a second of an idle cluster.

**Cause.** `Sampler::overview` adds samples only for wall-clock seconds after that of its last one.

**Fix.** It first drops the samples that are dated after the present.

**Test.** `top_goes_on_after_the_clock_is_put_back` in `crates/cli/tests/operate/clocks.rs` fails without the fix. The tester's script no longer shows the bug.

**Cost.** After a small step back, the chart lacks that many seconds.
