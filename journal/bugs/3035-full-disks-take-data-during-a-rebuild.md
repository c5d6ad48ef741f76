# 3035. While a shard is rebuilt, full disks take new data

**Status:** fixed

**Found by.** A tester of spread data, on real processes.

**How it showed.** Five nodes refused new keys. A home and its standby were killed, and during the rebuild 114 MB of new keys were taken.

**Cause.** The size of a table that is being rebuilt was given as the largest number. Hubs passed over such a size, and so judged the disks as if there were no data.

**Fix.** A home gives the size of its whole tables, and the number of the others. Those are taken to be as large, since objects are divided by hash. A view still takes one segment's worth before it has heard of the disks.

**Test.** `bug_3035_full_disks_take_no_new_data_while_a_shard_is_rebuilt` in `crates/sim/tests/log/full_disks.rs`.
