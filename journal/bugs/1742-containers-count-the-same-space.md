# 1742. Nodes in containers each count the same free space

**Status:** fixed

**Found by.** The author of [the checks of room](../room.md), by reading. A tester showed it on real processes.

**How it shows.** Three nodes share a file system of 300 MiB, and each sees only its own directory, as under `deploy/compose.yaml`. They take 79 MiB of data, where 57 is right. Overwrites are then refused, and a cold start fills the disk and stops them. Nothing is lost.

**Cause.** A node counts those that share its space by looking at their directories (`disk/space.rs`).

**Fix.** Each member names its file system to its hub, by [the kernel, the device and its size](2112-containers-with-own-boot-ids-count-the-same-space.md). The hub tells its cell, and each divides its free space by those that share it. The count outlasts the view, so it also holds for a later rewrite.

| Elsewhere | Verdict |
|---|---|
| An upgrade | Its check comes before any hub has spoken: [1976](1976-upgrade-in-containers-counts-the-same-space.md) |
| Other programs and other clusters | They show as less free space |

**Test.** `nodes_that_share_a_disk_unseen_refuse_data_as_soon_as_those_that_see_each_other` in `crates/cli/tests/operate/full_disks.rs`.

**Cost.** Two small messages for each member and view. Machines that were cloned while they ran count as one, and so refuse data early.
