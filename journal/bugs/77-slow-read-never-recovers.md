# 77. Recovery never ends if one epoch takes over 3.5 s to read

**Status:** fixed

**Found by.** A reader of the log, at 86b2857.

**How it showed.** A transaction of 15 MB, disks that read 3 MB a second, and a restart: 28 views in 91 s, and none finished.

**Cause.** A member that was reading made no headway that anyone could see. The root gave up after three timeouts, and each new view began the read again.

**Fix.** The log is read in pieces of 256 KiB. While a fetch waits and pieces keep coming, the member tells its hub that it is busy, and the root waits as it does for a busy link. A disk that hangs finishes no piece, so it holds up nothing for longer than before.
It goes on saying so for twice as long as the last piece took. So a piece may take about six timeouts, which is also when a disk counts as hung.
In a live view busy links prove nothing. So from format 28 on the root hears that it is a disk, and a rebuild then waits twice as long after each repeat.
A node that is not caught up walked its whole log after each disk operation. It now remembers the answer (`log/coverage.rs`).

**Test.** `an_epoch_that_takes_long_to_read_is_waited_for` in `crates/sim/tests/log/recovery.rs`. Without the fix view 20 has still not finished its recovery. The reproduction no longer shows.

**Review.** A second reader broke the first fix in two ways, and mended both. Where every read takes 1 s, 86b2857 recovered 2 MB, and the fix never did: its pieces came too far apart (`a_long_read_is_waited_for_though_each_piece_is_slow`).
And a rebuild in a live view still gave up on a batch after 100 timeouts, view after view (`a_rebuild_waits_for_a_batch_that_takes_minutes_to_read`). Both were seen to fail.
A third reader read both repairs, and ran their tests. A disk that hangs is soon no longer excused, and the new messages are sent only in format 28.

**Cost.** A long read is several operations, and one more copy. Where each operation takes 1 s, a real node served after 10 s, and 86b2857 after 2. Format 28 has two more messages. In format 27 a rebuild still waits only 100 timeouts for one batch.
