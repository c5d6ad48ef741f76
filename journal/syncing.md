# Syncing through Linux AIO

**Decision.** A plain member makes its synced writes through Linux AIO, which costs the kernel a third of what threads do. A role holder uses a pool of threads, since AIO can stall its loop, and delays the news of its death.
Where a hundred nodes share a disk, their hubs [flush for them](shared-flushes.md). A test cuts the power of disks that really forget.

## The problem
Every member makes one write of 4 to 32 KB durable in every epoch. With 600 processes on one disk that is about 17,000 a
second, and at 400 µs of processor each it would take 7 of the 32 cores. The loop must not wait for it either.

## Options
`experiments/syncing/syncing.c`: 600 processes overwrite preallocated files at the same moment, every 36 ms. A 32-core Xeon
virtual machine with one virtio disk and ext4 without a journal; other work was light. Kernel time is the whole machine's,
because much of it is spent in kernel threads; with no write at all it was 14 and 47 µs.

| way | kernel µs a write, 32 KB | 8 KB | durable after, p50 / p99 ms, 32 KB | 8 KB | starting it took, p99 ms, 32 KB |
|---|---|---|---|---|---|
| a thread: `pwrite`, `fdatasync` | 417 | 376 | 26 / 43 | 25 / 37 | 0.24 |
| a thread: `O_DIRECT`, `O_DSYNC` | 410 | 370 | 22 / 30 | 21 / 51 | 0.28 |
| **Linux AIO**: the same flags | 137 | 128 | 21 / 30 | 14 / 25 | 8.6 |
| io_uring: the same flags | 132 | 187 | 20 / 30 | 16 / 33 | 8.7 |

With 25 processes writing 4 KB every 6 ms, all four were durable in 0.9 to 1.2 ms, and their cost was lost in the noise.

The asynchronous ways cost a third. Most of the threads were asleep in `ext4_sync_file`, writing the inode for its new
modification time; AIO runs the same code in kernel workers, and we do not know exactly why that is so much cheaper.

## What we chose
AIO. io_uring is no cheaper, and common container runtimes forbid it. AIO is used only for the common case, a synced overwrite
inside an open segment. All else (creating, allocating, reading, the Raft log) goes to a small pool of threads, as does
everything on a role holder, and where the kernel refuses AIO or the file system refuses `O_DIRECT`. Writes that queue up behind each other in one
file are merged into one, so a slow disk syncs less often.

## Is it durable?
Tracing a node through 100 commits showed 100 calls of `io_submit`, none of `fdatasync`, and 100 entries into the kernel's
`ext4_sync_file`. We then took real power cuts of virtual machines for proof. They were none: those machines keep every
`O_DIRECT` write, flushed or not.

| A better test | |
|---|---|
| Count the device's flushes against commits | Shows that there are enough, but not that each comes before its acknowledgement |
| Put the data directory on FUSE | Tests FUSE's idea of `RWF_DSYNC`, and not ext4's |
| `dm-log-writes` or `dm-flakey` | Our machine has no device mapper |
| **ext4, on a loop device, on one FUSE file that keeps only what was flushed** | The whole path is real, down to the block layer's flush request |

`every_acknowledged_write_was_flushed` cuts the power of such disks three times under load, on one node and on three, and then checks
every acknowledged transfer. It passes. With `RWF_DSYNC` taken out of `aio.rs` it failed in five runs of five, keeping 16 to 301 of
the 295 to 536 acknowledged transfers. Role holders have since left AIO, so that is now the work of `…_by_a_member_with_no_role`, which failed in three runs of three. Another test has the disk feign its flushes, and demands the loss, so that the rig cannot go
blind unnoticed. Both need root, and say that they are skipped without it. These disks drop all unflushed writes; keeping some sectors and
not others is left to the simulator.

## What went wrong
- **"Asynchronous" calls sleep.** Nearly half of all submissions slept, through io_uring too, in `blk_mq_get_tag`: the disk has
  256 slots and 600 processes want one. So a plain member submits as it runs a body, under the alarm that hands its loop to
  another thread after 2 ms ([running bodies](running-bodies.md)). A role holder's stall would show in everyone's
  latency, so it pays for a wake-up, and writes and syncs on the pool.
- **Our first figures were too good**: 46 µs for io_uring, and 1 µs for a process that only woke up. The period was exactly
  36 ms, in step with the tick on which the kernel samples processor time. The table uses 36.17 ms.
- **A killed node is noticed later.** The kernel tears down an AIO context before it closes the process's sockets. From
  `SIGKILL` to the peer seeing the end took 51 to 69 ms with AIO, and 1 to 6 ms without. Everybody waits that long for a
  role holder, so a node gives its context up while it holds a role. The same wait keeps the data directory locked until the dead node's writes have landed, which we want; a
  restart waits up to a second for the lock.
