# 77. Recovery never ends if one epoch takes over 3.5 s to read

**Status:** fixed

**How it showed.** A transaction of 15 MB, disks that read 3 MB a second, and a restart: 28 views in 91 s, and none finished.

**Cause.** A member that was reading made no headway that anyone could see. The root gave up after three timeouts, and each new view began the read again.

**Fix.** The log is read in pieces of 256 KiB. While a fetch waits and pieces keep coming, the member tells its hub that it is busy, and the root waits as it does for a busy link. A disk that hangs finishes no piece, so it holds up nothing for longer than before.
One piece must still take less than two timeouts. A rebuild in a live view waits about 100 timeouts for one batch, and then asks for a new view.
A node that is not caught up walked its whole log after each disk operation. It now remembers the answer (`log/coverage.rs`).

**Test.** `an_epoch_that_takes_long_to_read_is_waited_for` in `crates/sim/tests/log/recovery.rs`. Without the fix view 20 has still not finished its recovery. The reproduction no longer shows.

**Cost.** A long read is several operations, and one more copy. The message is an old one, so no format changes.
