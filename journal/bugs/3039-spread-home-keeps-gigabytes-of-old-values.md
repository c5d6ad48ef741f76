# 3039. A home of spread data keeps over a gigabyte of old values

**Status:** fixed

**Found by.** A tester of spread data, by reading, and then on real processes.

**How it showed.** Under heavy overwrites of 40 MB, one small read every 2 s took a node from 141 MiB to 1,398.

**Cause.** The 64 MiB that a home keeps for snapshots was given to each of its up to 48 tables.

**Fix.** `Replicas::bound_old_values` holds all tables to one room after each epoch, and drops the oldest epoch from all at once. Dividing the room among them was simpler, but one busy shard would then end snapshots 48 times sooner. It costs a pass over the node's tables for each epoch.

**Test.** `bug_3039_all_of_a_homes_tables_share_one_room_for_old_values` in `crates/core/src/log/replica/tests.rs`.
