# 3034. Kept changes leave a cluster with no keys full

**Status:** fixed

**Found by.** A tester who worked from users' reports, on real processes.

**How it showed.** Twenty watched keys were overwritten until disks of 100 MiB refused writes. They still did with every key deleted, while `status` advised deleting keys.

**Cause.** A home dropped changes by the policy alone.

**Fix.** Once a majority of the disks has less than two shares and eight segments, the feed drops its oldest changes until data and feed together fit in that. It keeps an eighth of that room in any case, for readers that keep up. So deleting keys helps, as `status` says. A reader that is far behind may now meet a gap before `--keep-mb` is reached.

**Test.** `bug_3034_the_feed_gives_way_before_a_write_is_refused` in `crates/sim/tests/log/full_disks.rs`.
