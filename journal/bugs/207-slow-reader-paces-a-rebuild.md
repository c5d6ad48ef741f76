# 207. One disk that reads slowly sets the pace of a rebuild

**Status:** fixed

**Found by.** A tester of the core, at 9458b94e.

**How it showed.** Five real nodes with 20 MB lost a home and its standby. The new hub took 0.6 s for each read. Nothing committed for 55 s, though two quick disks had the whole log.

**Cause.** The root asks just k members for a batch, the nearest first, and spares only after a timeout. A member that is still reading says so, which [puts the timeout off](77-slow-read-never-recovers.md).

**Fix.** That message now names the member. The root asks such slow readers last, and deals the batches that wait for them to others, if k others hold them (`log/recovery/fetcher.rs`).
It deals again three times at most, since that only adds work where all share one slow disk. If all are slow, all are asked as before.

**Test.** `a_rebuild_is_not_paced_by_a_disk_that_reads_slowly` in `crates/sim/tests/log/rebuilding.rs` takes 43 s without the fix. On real nodes the wait is now 1.2 and 1.6 s.

**Review.** A tester ran about 50 rounds of faults on 3, 5 and 9 real nodes, for bugs 207 and 208 together. The fix held, and all 3,259 confirmed writes were read back byte for byte.
A rebuild took at most 2.9 s with one slow reader, and 6.4 s with two. 9458b94e had not finished the latter after 60 s.

**Cost.** Some batches are read twice. One message of format 28 has another field, and in format 27 a slow reader still sets the pace. So does one that takes under 0.2 s for a batch, or the slowest if fewer than k are quicker than that.
