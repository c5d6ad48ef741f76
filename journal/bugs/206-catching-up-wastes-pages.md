# 206. With very small segments, a member that catches up makes every log outgrow its budget

**Status:** fixed

**Found by.** A random run: seed 1586, at e23ca687.

**How it showed.** One of three nodes with segments of 8 KiB had 9.06 MB of log, for 715 kB of data. The budget is 8.94 MB. Later commits shifted the timing of that seed, and it passed. No data was at risk.

**Cause.** The check was right. An idle cluster makes epochs for the checkpoint that lets a member [catch up](../catching-up.md), and each held an eighth of a segment, or a quarter of that: here 1 KiB.
But an epoch takes a page on every disk, and here another that opens its segment. One shard took 560 epochs for 383 kB, and nothing is trimmed before the end.

**Fix.** Such a checkpoint fills at least the page that its epoch takes anyway (`log/home/checkpoint.rs`).

**Test.** `a_checkpoint_for_a_member_that_catches_up_fills_its_pages` in `crates/sim/tests/log/log.rs`. Without the fix one copy of 400 kB takes 2.5 MB. The seed passes, but did before this fix too.

**Review.** A tester could not reach it, since real nodes cannot set the size of a segment.

**Cost.** None. Nothing changes with the default segments, on up to 768 nodes.
