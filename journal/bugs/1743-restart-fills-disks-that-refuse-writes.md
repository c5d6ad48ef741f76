# 1743. A restart fills a store that has less than two segments free

**Status:** fixed

**Found by.** A tester of the fixes of [1304](1304-no-room-is-kept-on-the-disks.md) and [1421](1421-catching-up-fills-other-disks.md), on real processes.

**How it showed.** Another program leaves each node 6 MiB or less. Writes are refused, and reads go on. A rolling restart then stops nodes, also some that were not restarted, and the cluster may stop with them. With 10 MiB it does not. Nothing is lost, and they start once there is room.

With spread data it takes no other program. Six nodes had three stores on disks of 115 MiB, which 50 MiB of data had filled so far that writes were refused. Each restart of one node left less room: 41, 19, 15 and 11 MiB.
The fourth stopped all nodes. [That happened in two runs of two](../promise-checks.md#the-last-check-of-the-round), and sooner in a third. It did not happen without spreading, without stores, or on disks of 800 MiB.
By its files, a store then has open segments for each hub and each view, where the reserve counts two.

**Cause,** by reading. A new view and a checkpoint's slice must be written whatever the room. The log grows by whole segments of 4 MiB, and the reserve is only counted, so another program can take it. For the same reason, one that takes the space between two looks, or during a rewrite, stops the node.

**Fix.** Once its log has 16 segments, a member holds four free ones, and a smaller log holds fewer. It now does so in a store too. A keeper that has no room resigns, and the members write to those. The next keeper only frees files, until there is room for packs. [A full disk stops no node](../held-room.md), and the spread case was [3031](3031-overwrites-of-spread-data-fill-the-disks.md). It costs up to 8 MiB for each member of a store.

**Considered, and not built.** To put off the checkpoint that lets a member catch up, while the disks have under three segments free. The restarted node would then serve nobody until there is room, and a rolling restart would still end in an outage.

**Test.** `bug_1743_restarts_fill_no_store_that_refuses_writes` in `crates/sim/tests/log/room.rs`.
