# 3031. Overwrites of spread data fill disks of the advised size

**Status:** fixed

**Found by.** A tester of spread data, on real processes.

**How it showed.** Three nodes held 60 MiB in 48 shards, on disks of 240 MiB. After 17 s of overwrites all had stopped for want of space.

**Cause.** Each shard chose its own end for a step of the checkpoint, and the log starts at the least of those. So the shards took turns, and the one at work had a 48th of an epoch's allowance. That was less than the page which each epoch takes.

**Fix.** A home has one checkpoint, which walks its shards in turn with all their allowance. Each home offers an end for the step, and all go by the least. On tight disks a checkpoint adds 64 pages to an epoch. The hubs' counts grow by a byte, or by a few while disks are short.

**Test.** `bug_3031_spread_data_is_overwritten_on_disks_of_four_shares` in `crates/sim/tests/log/full_disks.rs`.
