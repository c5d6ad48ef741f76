# 348. The test of a skipped sync looks for words that the simulator no longer says

**Status:** fixed

**Found by.** Running `crates/sim/tests/planted.rs` whole. `skipping_a_sync` had not ended after twenty minutes.

**How it showed.** The random runs did catch the planted bug: 14 of the first 240 seeds ended with a gap in the log. The test did not count them, and went on through its 20,000 seeds.

**Cause.** It knew a lost log by two English sentences, and the core had since come to report a `Trouble`.

**Fix.** It looks for `Trouble::Gap` and `Trouble::DisksLost`, which are the same two states. No seed or limit has changed.

**Test.** `skipping_a_sync` itself.

**Cost.** None.
