# 1742. Nodes in containers each count the same free space

**Status:** open

**Found by.** The author of [the checks of room](../room.md), by reading. A tester showed it on real processes.

**How it shows.** Three nodes share a file system of 300 MiB, and each sees only its own directory, as under `deploy/compose.yaml`. They take 79 MiB of data, where 57 is right. Overwrites are then refused, and a cold start fills the disk and stops them. Nothing is lost.

**Cause.** A node counts those that share its space by looking at their directories (`disk/space.rs`).

**Proposed fix,** not tried. Members report their machine and device with their room, and the hub divides it.

**Test.** `nodes_that_share_a_disk_unseen_refuse_data_as_soon_as_those_that_see_each_other` in `crates/cli/tests/operate/full_disks.rs` is expected to fail.
