# 2461. After the disks of all homes have hung, an idle cluster leaves its log untrimmed

**Status:** fixed

**Found by.** [The last check](../promise-checks.md#the-last-check-of-the-round): `harbor sim --feed --seeds 7307000490..7307000491`. 46a7d4b4 fails it too. It was not tried on real processes.

**How it showed.** Of 13 nodes, the disks of both homes and of one other hang. For the 1.7 s until they lose their roles, 330 epochs are written, and the log's start does not move.
The next view rebuilds a shard, and then has no writes for 2.5 s. A sound member still holds 1.3 MB, for 17 KB of data and segments of 12 KiB. Only space is at stake.

**Cause,** by the trace alone. A log of that size should get epochs of its own, for a checkpoint, but not while a table is of unknown size. A home tells its size only as it closes an epoch, and the last one was closed during the rebuild.

**Two more seeds** end over the budget, with `--resizing`, spread data and the same tiny segments: 7306000984 and 7306001156. There the log's start lags by 125 and 210 epochs, under load, just after changes of members. We did not trace why.

**Fix.** A hub wants an epoch once the rebuilds are over, if the last one gave no size. Spread data has [one checkpoint for each home](3031-overwrites-of-spread-data-fill-the-disks.md).

**Test.** `bug_2461_an_idle_cluster_trims_its_log_after_a_rebuild` in `crates/sim/tests/log/full_disks.rs`. The three seeds pass, though other changes have altered their runs too.
