# 3033. Workers that pop and push fill the disks while the feed is on

**Status:** fixed

**Found by.** A tester who worked from users' reports, on real processes.

**How it showed.** A hundred jobs of 20 kB went round a watched queue. The data stayed at 2 MB and nothing was refused, but after 3,500 jobs two of three nodes had filled their disks of 100 MiB.

**Cause.** The feed kept its 256 MiB whatever the room. And a record that removes anything was never refused, however much it logged.

**Fix.** [The feed gives way](3034-kept-changes-keep-an-empty-cluster-full.md), so its notes no longer add up. On full disks a removal that frees nothing is taken only if it writes 64 KiB at most. The largest record that short disks take allows for a note and a patch of each write.

**Test.** `bug_3034_the_feed_gives_way_before_a_write_is_refused` in `crates/sim/tests/log/full_disks.rs`, and `full_disks_take_a_removal_only_if_it_is_small_or_frees_something` in `crates/core/src/types/memory.rs`.
