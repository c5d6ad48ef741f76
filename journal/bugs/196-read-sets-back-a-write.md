# 196. A slow read puts off the news that a write hangs

**Status:** fixed

**Found by.** A tester, with a random run: seed 20003991 of `--hung-disks`, at 9458b94e.

**How it showed.** A write was queued behind a recovery's slow read. Its node still counted as sound when it had been out for longer than a hung one takes.

**Cause.** One clock served the older of the two ([bug 155](155-hung-read-stalls-recovery.md)). When the read ended, it began again for the write.

**Fix.** Each kind of operation has a clock of its own (`views/condition.rs`).

**Test.** `the_end_of_a_read_does_not_set_back_the_clock_of_a_write`, in that file. It fails with one clock, and the seed now passes.

**Review.** A tester read it, and found no harm in 42 random rounds of slow and hung disks on real processes. Those did not show the bug on the old build.
Later a tester reached it on real nodes. The hung write was noticed in 2.5 to 5.4 s.

**Cost.** None.
